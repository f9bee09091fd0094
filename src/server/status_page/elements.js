// Builds the DOM. Strings only ever become text nodes, so names and errors from a job's SQL or data stay text.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function getElement(id) {
  return document.getElementById(id);
}

// Keeps the children if they are unchanged, and with them the focus and the text selection.
export function updateChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

export function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

export function createBar(text, fraction) {
  const fill = createElement("span");
  fill.style.width = `${Math.round(100 * (fraction || 0))}%`;
  return createElement("span", {}, text, createElement("span", { class: "bar" }, fill));
}

// A header is a string or a <th> element.
export function createTable(headers, rows) {
  const headerCells = headers.map((header) => (header instanceof Node ? header : createElement("th", {}, header)));
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  const head = createElement("thead", {}, createElement("tr", {}, ...headerCells));
  return createElement("table", {}, head, createElement("tbody", {}, ...rows.map(createRow)));
}
