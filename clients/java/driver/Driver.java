import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.example.velocity.Client;
import com.example.velocity.Event;
import com.example.velocity.Feature;
import com.example.velocity.Fields;
import com.example.velocity.MistakeException;
import com.example.velocity.Query;
import com.example.velocity.Reply;
import com.example.velocity.Window;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Calls the installed library for the shared cases. clients/driver_test.go describes the commands. */
public final class Driver {
  private static final Pattern ESCAPE = Pattern.compile("\\\\u(\\w{4})");
  private static final Duration PATIENT = Duration.ofSeconds(30);
  private static final Path HOSTS = Path.of(System.getProperty("jdk.net.hosts.file"));

  private static volatile boolean threadsAllowed = true;
  /** Every thread inherits this, so it can fail the making of one as the system's limit would. */
  private static final ThreadLocal<Boolean> LIMIT = new InheritableThreadLocal<>() {
    @Override
    protected Boolean childValue(Boolean parent) {
      if (!threadsAllowed && Thread.currentThread().getName().equals("velocity-client")) {
        throw new OutOfMemoryError("unable to create native thread");
      }
      return parent;
    }
  };

  private volatile long ahead;
  private final Clock clock = ((InstantSource) () -> Instant.now().plusMillis(ahead)).withZone(ZoneOffset.UTC);
  private Client client;
  private Socket bareSocket;

  public static void main(String[] arguments) throws Exception {
    LIMIT.set(true);
    Security.setProperty("networkaddress.cache.ttl", "0");
    name("localhost", "127.0.0.1");
    Driver driver = new Driver();
    ExecutorService threads = Executors.newCachedThreadPool();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        List<Callable<String>> commands = new ArrayList<>();
        for (String command : line.split("\t")) {
          commands.add(() -> driver.obey(command));
        }
        List<String> results = new ArrayList<>();
        for (Future<String> result : threads.invokeAll(commands)) {
          results.add(result.get());
        }
        System.out.println(String.join("\t", results));
      }
    } finally {
      threads.shutdown();
    }
  }

  private String obey(String command) throws IOException, InterruptedException {
    List<String> words = List.of(command.split(" "));
    Map<String, String> args = new HashMap<>();
    for (String word : words.subList(1, words.size())) {
      String[] pair = unescape(word).split("=", 2);
      args.put(pair[0], pair[1]);
    }
    return switch (words.get(0)) {
      case "connect" -> connect(args);
      case "clock" -> {
        ahead = Long.parseLong(args.get("ahead"));
        yield "";
      }
      case "name" -> name(args.get("host"), args.get("records"));
      case "lookups" -> "silent=" + Thread.getAllStackTraces().values().stream().filter(Driver::looksUp).count();
      case "threads" -> {
        threadsAllowed = Boolean.parseBoolean(args.get("allowed"));
        yield "";
      }
      case "bare" -> bare(args);
      default -> call(words.get(0), args);
    };
  }

  /** A look-up reads the hosts file, and so waits for ever if that is a pipe. */
  private static String name(String host, String records) throws IOException, InterruptedException {
    Path next = Path.of("next-hosts");
    if (records.equals("silent")) {
      new ProcessBuilder("mkfifo", next.toString()).start().waitFor();
    } else {
      Files.writeString(next, (records + ",").replace(",", " " + host + "\n"));
    }
    Files.move(next, HOSTS, ATOMIC_MOVE);
    return "";
  }

  private static boolean looksUp(StackTraceElement[] stack) {
    return Arrays.stream(stack).anyMatch(frame -> frame.getMethodName().equals("getAllByName"));
  }

  private static String unescape(String word) {
    return ESCAPE
        .matcher(word)
        .replaceAll(escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
  }

  private String connect(Map<String, String> args) {
    if (client != null) {
      client.close();
    }
    Client.Builder builder = Client.builder(List.of(args.get("to").split(",")), PATIENT).clock(clock);
    if (args.containsKey("ca")) {
      builder.caFile(Path.of(args.get("ca")));
    }
    try {
      client = builder.token(args.get("token")).connect();
      return "connected=true";
    } catch (IOException e) {
      return "connected=false";
    } catch (IllegalArgumentException e) {
      return "connected=misuse";
    }
  }

  private String bare(Map<String, String> args) throws IOException {
    if (bareSocket == null) {
      bareSocket = new Socket("127.0.0.1", Integer.parseInt(args.get("port")));
    }
    byte[] response = new byte[1 << 16];
    long started = System.nanoTime();
    bareSocket.getOutputStream().write(args.get("request").getBytes(UTF_8));
    bareSocket.getInputStream().read(response);
    return took(started);
  }

  private String call(String verb, Map<String, String> args) {
    List<String> features = args.containsKey("features") ? List.of(args.get("features").split(",")) : List.of();
    Query query = new Query(fieldsOf(args), features, windowsOf(args));
    Instant time = args.containsKey("time") ? Instant.ofEpochMilli(Long.parseLong(args.get("time"))) : null;
    Event event = new Event(args.get("id"), args.getOrDefault("type", "auth"), query.fields())
        .withTime(time)
        .withFeatures(features.toArray(String[]::new))
        .withWindows(query.windows())
        .withStrict(args.containsKey("strict"));
    Duration timeout = args.containsKey("timeout") ? Duration.ofMillis(Long.parseLong(args.get("timeout"))) : PATIENT;
    long started = System.nanoTime();
    try {
      Reply reply = verb.equals("record") ? client.record(event, timeout) : client.counts(query, timeout);
      return took(started) + " " + show(reply, args.get("show").split(","));
    } catch (MistakeException mistake) {
      return "mistake=" + mistake.code() + ":" + mistake.field().orElse("");
    }
  }

  private static Fields fieldsOf(Map<String, String> args) {
    Fields fields = new Fields();
    args.forEach((key, text) -> {
      String name = key.substring(key.indexOf('.') + 1);
      if (key.startsWith("int.")) {
        fields.put(name, Long.parseLong(text));
      } else if (key.startsWith("bool.")) {
        fields.put(name, Boolean.parseBoolean(text));
      } else if (key.startsWith("text.")) {
        fields.put(name, text);
      }
    });
    return fields;
  }

  private static Map<String, Window> windowsOf(Map<String, String> args) {
    if (!args.containsKey("window")) {
      return Map.of();
    }
    Instant from = Instant.ofEpochMilli(Long.parseLong(args.get("from")));
    Window window = new Window(args.get("window"), from);
    return Map.of("w", args.containsKey("to") ? window.to(Duration.ofSeconds(Long.parseLong(args.get("to")))) : window);
  }

  private static String took(long started) {
    long micros = (System.nanoTime() - started) / 1000;
    return "micros=" + micros;
  }

  private static String show(Reply reply, String[] names) {
    List<String> words = new ArrayList<>();
    words.add("outcome=" + (reply.outcome() == null ? "none" : reply.outcome().name().toLowerCase(Locale.ROOT)));
    words.add("sends=" + reply.sends() + " duplicate=" + reply.duplicate());
    words.add("time=" + reply.time().map(time -> Long.toString(time.toEpochMilli())).orElse("none"));
    words.add("warnings=" + String.join(",", reply.warnings().stream().map(Reply.Warning::field).toList()));
    Reply.WindowValue window = reply.windows().get("w");
    words.add("window=" + show(reply.window("w")));
    words.add("from=" + (window == null ? "none" : window.from().orElseThrow().toEpochMilli()));
    List<String> since = new ArrayList<>();
    reply.since().forEach((name, start) -> since.add(name + ":" + start.toEpochMilli()));
    words.add("since=" + String.join(",", since));
    if (reply.feature(names[0]) instanceof Feature.Unavailable unavailable) {
      words.add("age=" + unavailable.age().toMillis());
    }
    for (String name : names) {
      words.add(name + "=" + show(reply.feature(name)));
    }
    return String.join(" ", words);
  }

  private static String show(Feature feature) {
    if (feature instanceof Feature.Ok ok) {
      return "ok:" + ok.value();
    } else if (feature instanceof Feature.Stale stale) {
      String value = stale.staleValue().isPresent() ? Long.toString(stale.staleValue().getAsLong()) : "empty";
      return "stale:" + value + ":" + stale.age().toMillis() + ":" + stale.reason();
    } else if (feature instanceof Feature.Unavailable unavailable) {
      return "unavailable:" + unavailable.reason();
    }
    return "empty";
  }
}
