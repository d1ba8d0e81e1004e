package com.example.velocity;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** JSON as maps, lists, strings, longs, booleans and null. Velocity sends no other numbers. */
final class Json {
  private static final int MAX_DEPTH = 16;
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  private final String text;
  private int at;

  private Json(String text) {
    this.text = text;
  }

  /** Writes only ASCII, so that half a surrogate pair reaches the server as it is, and not as "?". */
  static String write(Object value) {
    StringBuilder out = new StringBuilder(256);
    write(out, value);
    return out.toString();
  }

  private static void write(StringBuilder out, Object value) {
    String separator = "";
    if (value instanceof Map<?, ?> map) {
      out.append('{');
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        writeString(out.append(separator), (String) entry.getKey());
        write(out.append(':'), entry.getValue());
        separator = ",";
      }
      out.append('}');
    } else if (value instanceof List<?> list) {
      out.append('[');
      for (Object item : list) {
        write(out.append(separator), item);
        separator = ",";
      }
      out.append(']');
    } else if (value instanceof String string) {
      writeString(out, string);
    } else {
      out.append(value);
    }
  }

  private static void writeString(StringBuilder out, String string) {
    out.append('"');
    for (int i = 0; i < string.length(); i++) {
      char c = string.charAt(i);
      if (c < ' ' || c > '~' || c == '"' || c == '\\') {
        out.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        out.append(c);
      }
    }
    out.append('"');
  }

  /** Throws a RuntimeException for anything but one whole value. */
  static Object parse(String text) {
    Json json = new Json(text.strip());
    Object value = json.value(0);
    if (json.at != json.text.length()) {
      throw new IllegalArgumentException("the text goes on after its JSON");
    }
    return value;
  }

  private Object value(int depth) {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException("the JSON is nested too deeply");
    }
    if (skip("\"")) {
      return string();
    } else if (skip("{")) {
      return object(depth);
    } else if (skip("[")) {
      return array(depth);
    } else if (skip("true")) {
      return true;
    } else if (skip("false")) {
      return false;
    } else if (skip("null")) {
      return null;
    }
    int start = at;
    while (text.charAt(at) == '-' || Character.isDigit(text.charAt(at))) {
      at++;
    }
    return Long.parseLong(text, start, at, 10);
  }

  private Map<String, Object> object(int depth) {
    Map<String, Object> object = new LinkedHashMap<>();
    while (!skip("}")) {
      if (!object.isEmpty()) {
        expect(",");
      }
      expect("\"");
      String key = string();
      expect(":");
      object.put(key, value(depth + 1));
    }
    return object;
  }

  private List<Object> array(int depth) {
    List<Object> array = new ArrayList<>();
    while (!skip("]")) {
      if (!array.isEmpty()) {
        expect(",");
      }
      array.add(value(depth + 1));
    }
    return array;
  }

  /** Reads from after the opening quote. */
  private String string() {
    StringBuilder string = new StringBuilder();
    for (char c = text.charAt(at++); c != '"'; c = text.charAt(at++)) {
      string.append(c == '\\' ? escaped() : c);
    }
    return string.toString();
  }

  private char escaped() {
    char letter = text.charAt(at++);
    if (letter != 'u') {
      return ESCAPED.charAt(ESCAPE_LETTERS.indexOf(letter));
    }
    at += 4;
    return (char) HexFormat.fromHexDigits(text, at - 4, at);
  }

  private void expect(String token) {
    if (!skip(token)) {
      throw new IllegalArgumentException("the JSON lacks " + token);
    }
  }

  /** Passes any space, and then the token if that is next. */
  private boolean skip(String token) {
    while (text.charAt(at) <= ' ') {
      at++;
    }
    boolean found = text.startsWith(token, at);
    if (found) {
      at += token.length();
    }
    return found;
  }
}
