// Builds elements. Strings only ever become text nodes or attribute values, never markup.

/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: (Node | string)[]) => HTMLElement} */
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Attributes, ...children: string[]) => SVGElement} */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @param {(Node | string)[]} children */
export const cell = (...children) => html("td", {}, ...children);

/** @param {(Node | string)[]} children */
export const numberCell = (...children) => html("td", { class: "number" }, ...children);

/** @typedef {"good" | "warn" | "bad"} Tone */

/** @type {(tone: Tone, text: string) => HTMLElement} */
export const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Sets an element's children, and leaves alone those that haven't changed, so that selections and tooltips last.
 * @param {Element} parent
 * @param {(Node | string)[]} children
 */
export function show(parent, children) {
  children.forEach((child, i) => {
    const wanted = typeof child === "string" ? new Text(child) : child;
    const present = parent.childNodes[i];
    if (!present) parent.append(wanted);
    else if (!present.isEqualNode(wanted)) present.replaceWith(wanted);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}
