// Polls the API and fills in the page. What the server sends goes in as text, never as markup.
import {drawChart, drawMap} from '/charts.js';

const POLL_MS = 1000;
const LISTED_SWITCHES = 8;
const LISTED_OPERATIONS = 3;

const $ = id => document.getElementById(id);
const number = value => value.toLocaleString('en');
const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
const own = status => status.nodes.find(node => node.name === status.node);
const millis = ms => ms === undefined ? '–' : `${ms < 100 ? ms.toFixed(1) : number(Math.round(ms))} ms`;

let fleet = {version: null, names: []};
let lagging = new Map();
let switchAt = () => undefined;
let pickedGroup = '';
let timer;

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), {className});
  made.append(...children);
  return made;
}

function row(mood, name, state, figure, detail = '') {
  return element('li', mood, element('span', 'name', name), element('span', 'state', state),
    element('span', 'figure', figure), element('span', 'detail', detail));
}

async function get(path) {
  const response = await fetch(path, {
    headers: {Authorization: `Bearer ${sessionStorage.token}`},
    signal: AbortSignal.timeout(3000),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), {status: response.status});
  return body;
}

function say(mood, text) {
  if ($('verdict').textContent !== text) Object.assign($('verdict'), {className: mood, textContent: text});
}

function showVerdict(status) {
  const down = status.nodes.filter(node => !node.healthy).length;
  const unknown = status.lagging_switches.filter(each => each.unknown).length;
  const late = status.lagging_switches.length - unknown;
  const troubles = [
    !status.leader && 'No leader: changes are not being saved',
    down && `${count(down, 'controller')} not serving`,
    unknown && `nothing known of ${count(unknown, 'switch', 'switches')}`,
    late && `${count(late, 'switch', 'switches')} lagging`,
  ].filter(Boolean);
  say(!status.leader || unknown ? 'bad' : troubles.length ? 'warn' : 'good',
    troubles.join(' · ') || 'All controllers are serving and no switch is lagging');
  $('source').textContent = `as ${status.node} sees it, at ${new Date().toLocaleTimeString('en-GB')}`;
}

function showFigures(status, seconds) {
  const last = (own(status).healthy && seconds.at(-1)) || {};
  $('rate').textContent = last.changes === undefined ? '–' : number(last.changes);
  const time = ms => ms === undefined && last.overdue ? 'over 10 s' : millis(ms);
  $('p50').textContent = time(last.install_p50_ms);
  $('p99').textContent = time(last.install_p99_ms);
  for (const figure of ['committed', 'installed']) {
    $(figure).textContent = status[figure] ? (status.at_least ? '≥ ' : '') + number(status[figure]) : '–';
  }
  drawChart($('chart'), seconds);
}

function showLayers(status) {
  for (const role of ['input', 'logical', 'chassis']) {
    $(role).replaceChildren(...status.nodes.filter(node => node.role === role).map(node => row(
      node.healthy ? 'good' : node.state === 'unreachable' ? 'bad' : 'warn', node.name, node.state,
      node.lag === undefined ? '' : `${count(node.lag, 'group')} behind`, node.detail)));
  }
}

function showSwitches(status) {
  const level = own(status).healthy || own(status).group >= status.committed;
  $('fleet-count').textContent = level ? number(fleet.names.length) : 'not known';
  $('none-lagging').textContent = level ? 'None.' : 'Not known.';
  $('gone').textContent = status.gone_switches.length === 0 ? ''
    : `Deleted, and replaced at their address: ${status.gone_switches.join(', ')}. See tern forget.`;
  switchAt = drawMap($('map'), fleet.names, lagging);
  const worst = [...lagging.values()].sort((a, b) => b.lag - a.lag).slice(0, LISTED_SWITCHES);
  $('lagging-count').textContent =
    lagging.size > worst.length ? `the worst ${worst.length} of ${number(lagging.size)}` : '';
  $('none-lagging').hidden = lagging.size > 0;
  $('lagging-table').hidden = lagging.size === 0;
  $('lagging').replaceChildren(...worst.map(each => element('tr', '',
    ...[each.name, each.unknown || each.lag === undefined ? '–' : each.prefix + number(each.lag), each.reason].map(text => element('td', '', text)))));
}

async function showGroup(status) {
  const wanted = pickedGroup || Math.min(status.installed + 1, status.committed) || status.committed;
  let group;
  try {
    if (wanted === undefined) throw new Error('The newest group is not known.');
    if (wanted === 0) throw new Error('No change has been saved yet.');
    group = await get(`/v1/groups/${wanted}`);
  } catch (error) {
    $('group-title').textContent = error.message;
    $('stages').replaceChildren();
    $('operations').replaceChildren();
    return;
  }
  const operations = group.changes.flatMap(change => change.ops);
  $('group-title').textContent = `Group ${number(group.group)}: ` +
    `${count(group.changes.length, 'change')}, ${count(operations.length, 'operation')}`;
  const stage = (name, role) => {
    const nodes = status.nodes.filter(node => node.role === role);
    const has = index => nodes[index % nodes.length].group >= group.group;
    const past = nodes.filter((_, index) => has(index)).length;
    // Either replica of a shard will do. Logical twins are neighbours, and chassis twins any two.
    const done = group.installed || (role === 'logical'
      ? nodes.every((_, shard) => has(shard) || has(shard + 1)) : past >= Math.max(1, nodes.length - 1));
    return row(done ? 'good' : 'warn', name, '', done ? '' : `on ${past} of ${nodes.length} nodes`);
  };
  const pending = group.pending_switches ?? [];
  $('stages').replaceChildren(
    row('good', 'Saved', '', 'on a majority'), stage('Computed', 'logical'), stage('Translated', 'chassis'),
    row(group.installed ? 'good' : 'warn', 'Installed', '',
      group.installed ? 'on every affected switch' : pending.length === 0 ? 'not known'
        : `waiting for ${count(pending.length, 'switch', 'switches')}`,
      pending.slice(0, LISTED_SWITCHES).join(', ')));
  $('operations').replaceChildren(...operations.slice(0, LISTED_OPERATIONS).map(op =>
    element('li', '', `${op.op} ${op.kind} ${op.tenant ? `${op.tenant}/` : ''}${op.name}`)));
}

async function listSwitches(version) {
  const {names} = await get('/v1/status/switches');
  fleet = {version, names: names.sort(new Intl.Collator('en', {numeric: true}).compare)};
}

async function refresh() {
  const [status, {seconds}] = await Promise.all([get('/v1/status'), get('/v1/status/timing')]);
  if (fleet.version !== status.switches_changed) await listSwitches(status.switches_changed);
  if (!sessionStorage.token) return;
  lagging = new Map(status.lagging_switches.map(each => [each.name, {...each, prefix: status.at_least ? 'at least ' : ''}]));
  $('sign-in').hidden = true;
  $('board').hidden = $('sign-out').hidden = false;
  $('board').className = '';
  showVerdict(status);
  showFigures(status, seconds);
  showLayers(status);
  showSwitches(status);
  await showGroup(status);
}

function signOut(why) {
  delete sessionStorage.token;
  $('board').hidden = $('sign-out').hidden = true;
  $('sign-in').hidden = false;
  $('sign-in-error').textContent = why;
  $('source').textContent = $('token').value = '';
  say('', '');
  $('token').focus();
}

async function poll() {
  if (!sessionStorage.token) return;
  try {
    await refresh();
  } catch (error) {
    if (error.status === 401 || error.status === 403) return signOut(error.message);
    $('board').className = 'stale';
    say('bad', 'This input controller is not answering. Retrying; any other serves the same page.');
  }
  clearTimeout(timer);
  timer = setTimeout(poll, POLL_MS);
}

$('sign-in').onsubmit = event => {
  event.preventDefault();
  sessionStorage.token = $('token').value.replace(/[^!-~]|"/g, '');
  poll();
};
$('sign-out').onclick = () => signOut('');
$('pick').onsubmit = event => {
  event.preventDefault();
  pickedGroup = $('group').value.replace(/\D/g, '');
  poll();
};
$('map').onpointermove = event => {
  const name = switchAt(event.offsetX, event.offsetY);
  const entry = lagging.get(name);
  const state = !entry ? 'up to date' : entry.unknown || !entry.lag ? entry.reason : `${entry.prefix}${count(entry.lag, 'group')} behind`;
  $('pointed').textContent = name === undefined ? '' : `${name}: ${state}`;
};
$('map').onpointerleave = () => { $('pointed').textContent = ''; };

if (sessionStorage.token) poll(); else signOut('');
