// The two drawings of the status page. Colours come from the style sheet.

const SECONDS = 60;
const FAR_GROUPS = 1000;
const OVERDUE_MS = 10000;

const colour = name => getComputedStyle(document.body).getPropertyValue(`--${name}`);

const length = (seconds, index) =>
  index ? Math.max(1, Math.round((seconds[index].time_ms - seconds[index - 1].time_ms) / 1000)) : 1;
export const rate = (seconds, index) => Math.round(seconds[index].changes / length(seconds, index));

function blank(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = '12px system-ui, sans-serif';
  return pen;
}

/** Times on a logarithmic scale, over a strip of bars for the rate; the newest is on the right. */
export function drawChart(canvas, seconds) {
  const pen = blank(canvas, 250);
  const [left, right, top, bottom, strip, base] = [58, canvas.clientWidth - 4, 8, 170, 186, 230];
  const step = (right - left) / SECONDS;
  // A node that stalls records one long "second", so each is placed and sized by its own times.
  const ago = index => (seconds.at(-1).time_ms - seconds[index].time_ms) / 1000;
  const x = index => right - (ago(index) + 0.5) * step;
  const shown = index => index >= 0 && ago(index) < SECONDS - 0.5;
  const y = ms => bottom - (bottom - top) * Math.min(1, Math.max(0, (Math.log10(ms) + 1) / 5));
  const label = (text, at, height, align) => {
    Object.assign(pen, {fillStyle: colour('quiet'), textAlign: align, textBaseline: 'middle'});
    pen.fillText(text, at, height);
  };

  for (const ms of [0.1, 1, 10, 100, 1000, 10000]) {
    label(ms < 1000 ? `${ms} ms` : `${ms < OVERDUE_MS ? '' : '≥ '}${ms / 1000} s`, left - 8, y(ms), 'right');
    pen.fillStyle = colour('line');
    pen.fillRect(left, Math.round(y(ms)), right - left, 1);
  }
  for (let ago = 0; ago < SECONDS; ago += 15) {
    label(ago ? `${ago} s ago` : 'now', right - ago * step, base + 12, ago ? 'center' : 'right');
  }

  const most = Math.max(1, ...seconds.map((_, index) => shown(index) ? rate(seconds, index) : 0));
  label(`${most.toLocaleString('en')}/s`, left - 8, strip + 5, 'right');
  pen.fillStyle = colour('rate');
  seconds.forEach((_, index) => {
    if (!shown(index)) return;
    const height = (base - strip) * rate(seconds, index) / most;
    const start = Math.max(left, x(index) - (length(seconds, index) - 0.5) * step);
    pen.fillRect(start, base - height, Math.max(1, x(index) + step / 2 - 1 - start), height);
  });

  for (const [field, name] of [['install_p50_ms', 'p50'], ['save_p99_ms', 'save'], ['install_p99_ms', 'p99']]) {
    Object.assign(pen, {strokeStyle: colour(name), lineWidth: 2, lineJoin: 'round', lineCap: 'round'});
    pen.beginPath();
    // An install that was given up has no time, and is drawn at the top.
    const time = second => second[field] ?? (second.overdue && name !== 'save' ? OVERDUE_MS : undefined);
    seconds.forEach((second, index) => {
      if (time(second) === undefined || !shown(index)) return;
      const joined = shown(index - 1) && time(seconds[index - 1]) !== undefined && length(seconds, index) === 1;
      if (!joined) pen.moveTo(x(index) - 0.5, y(time(second)));
      pen.lineTo(x(index), y(time(second)));
    });
    pen.stroke();
  }
}

/** One square for each switch. Returns the number of columns, and what gives the switch at a point. */
export function drawMap(canvas, names, lagging, chosen, known, moved) {
  const width = canvas.clientWidth;
  const side = Math.max(3, Math.min(28, Math.floor(Math.sqrt(width * 240 / (names.length || 1)))));
  const columns = Math.max(1, Math.floor(width / side));
  const pen = blank(canvas, Math.ceil(names.length / columns) * side);
  const [level, renewed, behind, far, unknown] = ['level', 'p50', 'behind', 'far', 'quiet'].map(colour);
  const size = side - (side > 12 ? 2 : 1);
  names.forEach((name, index) => {
    const entry = lagging.get(name);
    pen.fillStyle = !entry ? (!known ? unknown : moved(name) ? renewed : level) : entry.unknown ? unknown : entry.lag < FAR_GROUPS ? behind : far;
    pen.fillRect(index % columns * side, Math.floor(index / columns) * side, size, size);
  });
  const place = names.indexOf(chosen);
  if (place >= 0) {
    Object.assign(pen, {strokeStyle: colour('text'), lineWidth: 2});
    pen.strokeRect(place % columns * side + 1, Math.floor(place / columns) * side + 1, size - 2, size - 2);
  }
  const at = (x, y) => x < columns * side ? names[Math.floor(y / side) * columns + Math.floor(x / side)] : undefined;
  return {columns, at};
}
