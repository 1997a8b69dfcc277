// Polls the API and fills in the page. What the server sends goes in as text, never as markup.
import {drawChart, drawMap, rate} from './charts.js';

const POLL_MS = 1000;
const LISTED_OPERATIONS = 100;

// Several clusters may lie behind one proxy, and each has its own token.
const TOKEN = `token ${location.pathname}`;
const WORKED = `worked ${location.pathname}`;

const $ = id => document.getElementById(id);
const number = value => value.toLocaleString('en');
const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
const own = status => status.nodes.find(node => node.name === status.node);
const millis = ms => ms === undefined ? '–' : `${ms < 100 ? ms.toFixed(1) : number(Math.round(ms))} ms`;

let fleet = {version: null, names: []};
let lagging = new Map();
let awaitingWave = new Map();
let rows = new Map();
let listed = 100;
let map;
let chosen;
let pointed;
let level;
let watched;
let others = [];
let lastStatus;
let lastInstalls;
let groupLookups = 0;
let pickedGroup = '';
let shownGroup;
let openedGroup;
let timer;

const clock = time => new Date(time).toLocaleTimeString('en-GB');

function since(time) {
  const date = new Date(time);
  return date.toDateString() === new Date().toDateString() ? clock(time) : date.toLocaleString('sv');
}

/** When a switch's trouble began: when that was noticed, or when the first change that it lacks was saved. */
const began = entry => [entry.since, entry.noticed].filter(Boolean).sort((a, b) => new Date(a) - new Date(b))[0];

const ROLLOUT = {
  forward: 'A rollout is under way', done: 'The rollout is done',
  halted: 'The rollout has halted', back: 'The rollout has gone back',
};

/** In a rollout the status lists each switch until its wave has passed, so the others have the new rules. */
const moved = name => ['forward', 'halted'].includes(lastStatus?.rollout_state) && awaitingWave.size > 0 &&
  awaitingWave.get(name)?.rollout_rules !== 'old';

/** Leaves equal text alone, so that it can be selected and is not read out again. */
function write(where, text) {
  if (where.textContent !== text) where.textContent = text;
}

/** The same for a list: only the items that differ are replaced. */
function fill(list, ...items) {
  items.forEach((item, index) => {
    const old = list.childNodes[index];
    if (!old) list.append(item); else if (!old.isEqualNode(item)) update(old, item);
  });
  while (list.childNodes.length > items.length) list.lastChild.remove();
}

function update(old, item) {
  if (old.nodeType === Node.ELEMENT_NODE && old.cloneNode().isEqualNode(item.cloneNode())) fill(old, ...item.childNodes);
  else old.replaceWith(item);
}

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
    headers: {Authorization: `Bearer ${sessionStorage[TOKEN]}`},
    signal: AbortSignal.timeout(3000),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), {status: response.status});
  return body;
}

function say(mood, text) {
  if ($('verdict').textContent !== text) Object.assign($('verdict'), {className: mood, textContent: text});
}

/** A node that takes on a shard is not ready, but serves those that it had. */
const serves = (status, node) => node.healthy ||
  status.shards.some(shard => shard.replicas.some(each => each.node === node.name && each.serving));

function showVerdict(status) {
  const drained = status.nodes.filter(node => node.drained).length;
  const down = status.nodes.filter(node => !node.drained && !serves(status, node)).length;
  const unknown = status.lagging_switches.filter(each => each.unknown).length;
  const late = lagging.size - unknown;
  const saving = status.leader && status.saving !== false;
  const stopped = ['halted', 'back'].includes(status.rollout_state);
  const troubles = [
    !status.leader && 'No leader: changes are not being saved',
    status.leader && !saving && 'No majority: changes are not being saved',
    saving && !status.installing && 'Changes are not being installed',
    stopped && ROLLOUT[status.rollout_state],
    down && `${count(down, 'controller')} not serving`,
    drained && `${count(drained, 'controller')} drained`,
    unknown && `nothing known of ${count(unknown, 'switch', 'switches')}`,
    late && `${count(late, 'switch', 'switches')} lagging`,
  ].filter(Boolean);
  const calm = 'All controllers are serving and no switch is lagging';
  say(!saving || !status.installing || unknown ? 'bad' : troubles.length ? 'warn' : 'good',
    [!stopped && ROLLOUT[status.rollout_state], troubles.join(' · ') || calm].filter(Boolean).join(' · '));
  write($('source'), `as ${status.node} sees it, at ${clock(Date.now())}`);
}

function showFigures(status, seconds) {
  const last = (own(status).healthy && seconds.at(-1)) || {};
  write($('rate'), last.changes === undefined ? '–' : number(rate(seconds, seconds.length - 1)));
  lastInstalls = own(status).healthy
    ? seconds.findLast(each => each.install_p50_ms !== undefined || each.overdue) ?? lastInstalls : undefined;
  const age = Math.round((last.time_ms - lastInstalls?.time_ms) / 1000);
  for (const figure of ['p50', 'p99']) {
    const ms = lastInstalls?.[`install_${figure}_ms`];
    fill($(figure), document.createTextNode(ms === undefined && lastInstalls?.overdue ? 'over 10 s' : millis(ms)),
      element('small', '', age > 0 ? `${age < 120 ? `${age} s` : `${number(Math.floor(age / 60))} min`} ago` : ''));
  }
  for (const figure of ['committed', 'installed']) {
    write($(figure), status[figure] ? (status.at_least ? '≥ ' : '') + number(status[figure]) : '–');
  }
  drawChart($('chart'), seconds);
}

function showLayers(status) {
  for (const role of ['input', 'logical', 'chassis']) {
    const state = node => node.drained ? (node.healthy ? 'drained' : `${node.state}, drained`) : node.state;
    fill($(role), ...status.nodes.filter(node => node.role === role).map(node => row(
      node.drained || node.state === 'not known' ? 'quiet' : node.healthy ? 'good' : node.state === 'unreachable' ? 'bad' : 'warn',
      node.name,
      status.zones.length > 1 && node.zone ? `${state(node)} · ${node.zone}` : state(node),
      node.lag === undefined ? '' : `${count(node.lag, 'group')} behind`, node.detail)));
  }
}

/** Only a controller that answers and has caught up knows that an unlisted switch is well. */
function showLevel(known) {
  level = known;
  write($('fleet-count'), level ? number(fleet.names.length) : 'not known');
  write($('none-lagging'), level ? 'None.' : 'Not known.');
  showMap();
  point(pointed);
}

function showMap() {
  map = drawMap($('map'), fleet.names, lagging, chosen, level && watched, moved);
  $('moved-key').hidden = !fleet.names.some(moved);
}

function showSpread({survives, zones, shards}) {
  write($('survives'), survives.summary);
  $('survives').className = !survives.controller ? 'warn' : '';
  const vital = new Map(survives.fatal.filter(loss => loss.kind === 'zone').map(loss => [loss.name, loss.stops]));
  fill($('zones'), ...zones.map(zone => row(
    zone.controllers && !zone.serving ? 'bad' : zone.serving < zone.controllers || zone.lagging ? 'warn' : 'good', zone.name,
    '', vital.has(zone.name) ? `needed for ${vital.get(zone.name)}` : '', [
      zone.controllers && `${number(zone.serving)} of ${count(zone.controllers, 'controller')} serving`,
      zone.switches && `${count(zone.switches, 'switch', 'switches')}, ${[
        zone.lagging > zone.unknown && `${number(zone.lagging - zone.unknown)} lagging`,
        zone.unknown && `nothing known of ${number(zone.unknown)}`,
      ].filter(Boolean).join(', ') || 'none lagging'}`,
    ].filter(Boolean).join(' · '))));
  const serving = shard => shard.replicas.filter(each => each.serving).length;
  const tally = (replicas, words) => {
    const found = shards.filter(shard => serving(shard) === replicas).length;
    return found ? `, ${number(found)} with ${words}` : '';
  };
  write($('shard-count'), `Who runs each of ${count(shards.length, 'shard')}${tally(1, 'one replica')}${tally(0, 'none')}`);
  fill($('shards'), ...shards.map(shard => element('li', '',
    element('span', 'name', `${shard.role} shard ${shard.shard}`),
    ...shard.replicas.map(each => element(each.serving ? 'span' : 's', each.serving ? 'good' : 'bad', each.node)))));
}

function showSwitches(status) {
  // The status takes a second to list the switches of controllers that have just frozen.
  watched = status.installing || status.nodes.some(node => node.role === 'chassis' && !node.drained && node.state !== 'unreachable');
  showLevel(own(status).healthy || own(status).group >= status.committed);
  const gone = [...status.gone_switches, ...(status.former_datapaths ?? []).map(each => `a former datapath of ${each.name}`)];
  write($('gone'), gone.length === 0 ? '' : `Never emptied, and replaced at their address: ${gone.join(', ')}. See tern forget.`);
  const worst = [...lagging.values()].sort((a, b) => (b.lag ?? 0) - (a.lag ?? 0)).slice(0, listed);
  const unknown = status.lagging_switches.filter(each => each.unknown).length;
  write($('lagging-count'), [lagging.size > unknown && number(lagging.size - unknown),
    unknown && `nothing known of ${number(unknown)}`].filter(Boolean).join(', '));
  $('show-all').hidden = lagging.size === worst.length;
  write($('show-all'), `Show all ${number(lagging.size)}`);
  $('none-lagging').hidden = lagging.size > 0;
  $('lagging-table').hidden = lagging.size === 0;
  // A row is kept while its switch lags, so that its button keeps the focus.
  rows = new Map(worst.map(each => [each.name, rows.get(each.name) ?? element('tr', '',
    element('td', '', Object.assign(element('button', '', each.name), {onclick: () => choose(each.name)})),
    element('td', ''), element('td', ''))]));
  for (const each of worst) {
    const [, when, why] = rows.get(each.name).children;
    write(when, began(each) ? since(began(each)) : each.unknown || !each.lag ? '–' : `${each.prefix}${count(each.lag, 'group')} ago`);
    write(why, each.reason);
  }
  arrange($('lagging'), [...rows.values()]);
}

/** A row that is moved loses the focus and its selected text, so the others move around it. */
function arrange(table, wanted) {
  if (wanted.length === table.children.length && wanted.every((tr, i) => tr === table.children[i])) return;
  const at = wanted.findIndex(tr => hasSelection(tr) || tr.contains(document.activeElement));
  if (at < 0) return table.replaceChildren(...wanted);
  [...table.children].filter(tr => tr !== wanted[at]).forEach(tr => tr.remove());
  wanted[at].before(...wanted.slice(0, at));
  wanted[at].after(...wanted.slice(at + 1));
}

/** How a switch stands that the status does not list as lagging. */
function unlisted(name) {
  return !level || !watched ? 'not known' : !fleet.names.includes(name) ? 'no longer registered'
    : moved(name) ? 'up to date, with the new rules' : awaitingWave.has(name) ? 'up to date, with the old rules' : 'up to date';
}

/** The last item of a list that is cut short, if it is. */
const more = (shown, total) => total > shown ? [element('li', 'quiet', `and ${number(total - shown)} more`)] : [];

/** What waits for the chosen switch, or else for the one that is furthest behind. */
async function showChosen() {
  const wanted = () => chosen ?? rows.keys().next().value;
  const name = wanted();
  const entry = lagging.get(name);
  const waiting = entry && await get(`v1/status/switches/${encodeURIComponent(name)}`).catch(() => undefined);
  if (name !== wanted()) return;
  $('chosen').hidden = name === undefined;
  write($('chosen-title'), !entry ? `${name} is ${unlisted(name)}`
    : `${name}${entry.since ? ` lags since ${since(began(entry))}` : ''}: ${entry.reason}`);
  write($('chosen-tenants'), !waiting?.tenants.length ? ''
    : `It ${waiting.unknown ? 'may hold' : 'holds'} up ${count(waiting.tenants.length, 'tenant')}: ${waiting.tenants.join(', ')}`);
  write($('chosen-count'), !waiting ? '' : waiting.count === 0 ? `No change ${waiting.at_least ? 'is known to wait' : 'waits'} for it.`
    : `It ${waiting.unknown ? 'may lack ' : `${entry.unknown ? 'has not confirmed' : 'lacks'} ${waiting.at_least ? 'at least ' : ''}`}` +
      `${count(waiting.count, 'change')}, oldest first:`);
  fill($('chosen-changes'), ...(waiting?.changes ?? []).map(change => element('li', '',
    `${clock(change.time)} · group ${number(change.group)} · ${change.first}` +
    `${change.operations > 1 ? ` and ${number(change.operations - 1)} more` : ''} · by ${change.caller}`)),
  ...more(waiting?.changes.length, waiting?.count));
}

function showAdvice(steps, links) {
  $('advice').hidden = steps.length + links.length === 0;
  fill($('steps'), ...steps.map(step => element('li', '', step)));
  const line = links.length === 0 ? [] : ['The other input controllers serve the same page:',
    ...links.map(node => Object.assign(element('a', '', node.name), {href: node.page}))];
  if ([...$('others').children].join() !== line.slice(1).join()) $('others').replaceChildren(...line);
}

function showNoGroup(why) {
  write($('group-title'), why);
  $('open-group').hidden = true;
  ['stages', 'pending', 'operations'].forEach(id => fill($(id)));
}

const hasSelection = card => !getSelection().isCollapsed && card.contains(getSelection().anchorNode);

/** The group that was asked for, or whose text is selected, or else the oldest that is not yet everywhere. */
async function showGroup(status) {
  const wanted = pickedGroup || (hasSelection($('progress')) && shownGroup) ||
    Math.min(status.installed + 1, status.committed) || status.committed;
  const lookup = ++groupLookups;
  let group;
  try {
    if (/\D/.test(pickedGroup)) throw new Error(`“${pickedGroup}” is not a group number: use digits only.`);
    if (wanted === undefined) throw new Error('The newest group is not known.');
    if (wanted === 0) throw new Error('No change has been saved yet.');
    group = await get(`v1/groups/${wanted}`);
  } catch (error) {
    const installed = error.status === 410 && wanted <= status.installed;
    return lookup === groupLookups && showNoGroup(error.message +
      (installed ? `. Every change through group ${number(status.installed)} is installed.` : ''));
  }
  if (lookup !== groupLookups) return;
  shownGroup = group.group;
  const operations = group.changes.flatMap(change => change.ops);
  write($('group-title'), `Group ${number(group.group)}: ` +
    `${count(group.changes.length, 'change')}, ${count(operations.length, 'operation')}`);
  const stage = (name, role) => {
    const nodes = status.nodes.filter(node => node.role === role && !node.drained);
    const past = new Set(nodes.filter(node => node.group >= group.group).map(node => node.name));
    const done = group.installed ||
      status.shards.every(shard => shard.role !== role || shard.replicas.some(each => past.has(each.node)));
    return row(done ? 'good' : 'warn', name, '', done ? '' : `on ${past.size} of ${nodes.length} nodes`);
  };
  const pending = group.pending_switches ?? [];
  fill($('stages'),
    row('good', 'Saved', '', 'on a majority'), stage('Computed', 'logical'), stage('Translated', 'chassis'),
    row(group.installed ? 'good' : 'warn', 'Installed', '',
      group.installed ? 'on every affected switch' : pending.length === 0 ? 'not known'
        : `waiting for ${count(pending.length, 'switch', 'switches')}`));
  write($('pending'), pending.join(', '));
  const shown = shownGroup === openedGroup ? operations.length : LISTED_OPERATIONS;
  $('open-group').hidden = operations.length <= shown;
  fill($('operations'), ...operations.slice(0, shown).map(op =>
    element('li', '', `${op.op} ${op.kind} ${op.tenant ? `${op.tenant}/` : ''}${op.name}`)),
  ...more(shown, operations.length));
}

async function listSwitches(version) {
  const {names} = await get('v1/status/switches');
  fleet = {version, names: names.sort(new Intl.Collator('en', {numeric: true}).compare)};
}

async function refresh() {
  const [status, {seconds}] = await Promise.all([get('v1/status'), get('v1/status/timing')]);
  if (fleet.version !== status.switches_changed) await listSwitches(status.switches_changed);
  if (!sessionStorage[TOKEN]) return;
  const named = status.lagging_switches.map(each => [each.name, {...each, prefix: status.at_least ? 'at least ' : ''}]);
  lagging = new Map(named.filter(([, each]) => !each.rollout_rules));
  awaitingWave = new Map(named.filter(([, each]) => each.rollout_rules));
  sessionStorage[WORKED] = sessionStorage[TOKEN];
  $('sign-in').hidden = true;
  $('board').hidden = $('sign-out').hidden = false;
  $('board').className = '';
  lastStatus = status;
  showVerdict(status);
  showFigures(status, seconds);
  showLayers(status);
  showSpread(status);
  showSwitches(status);
  others = status.nodes.filter(node => node.page && node.state !== 'unreachable' && node.name !== status.node);
  showAdvice([status.rollout ?? [], status.advice ?? []].flat(), own(status).healthy ? [] : others);
  await Promise.all([showGroup(status), showChosen()]);
}

function signOut(why) {
  delete sessionStorage[TOKEN];
  delete sessionStorage[WORKED];
  $('board').hidden = $('sign-out').hidden = $('advice').hidden = true;
  $('sign-in').hidden = false;
  $('sign-in-error').textContent = why;
  $('source').textContent = $('token').value = '';
  say('', '');
  $('token').focus();
}

/** Until a token has worked, it may be a wrong one that nobody can check without a majority. */
function fail(error) {
  if (error.status === 401 || error.status === 403) return signOut(error.message);
  if (error.status === 503 && sessionStorage[WORKED] !== sessionStorage[TOKEN]) {
    return signOut(`This token could not be checked (${error.message}). Until this controller has caught up, ` +
      'only a token that it already knows works. Look for a typing mistake, and try again.');
  }
  $('board').className = 'stale';
  say('bad', error.status ? error.message : 'This input controller is not answering. Retrying.');
  showAdvice([], others);
  if (lastStatus) {
    showLayers({zones: lastStatus.zones, nodes: lastStatus.nodes.map(({name, role, zone}) => (
      {name, role, zone, state: name === lastStatus.node && !error.status ? 'unreachable' : 'not known'}))});
  }
  showLevel(false);
  showSpread({survives: {summary: 'Not known.', fatal: []}, zones: [], shards: []});
  write($('shard-count'), 'Who runs each shard is not known');
  groupLookups++;
  showNoGroup('Not known.');
  if (chosen !== undefined && !lagging.has(chosen)) showChosen();
}

async function poll() {
  if (!sessionStorage[TOKEN]) return;
  const token = sessionStorage[TOKEN];
  await refresh().catch(error => token === sessionStorage[TOKEN] && fail(error));
  clearTimeout(timer);
  timer = setTimeout(poll, POLL_MS);
}

function point(name) {
  pointed = name;
  const entry = lagging.get(name);
  const state = !entry ? unlisted(name) : entry.since && !entry.unknown ? `lags since ${since(began(entry))}` : entry.reason;
  write($('pointed'), name === undefined ? '' : `${name}: ${state}`);
}

function choose(name) {
  chosen = name;
  point(name);
  showMap();
  showChosen();
}

$('sign-in').onsubmit = event => {
  event.preventDefault();
  sessionStorage[TOKEN] = $('token').value.replace(/[^!-~]|"/g, '');
  if (!sessionStorage[TOKEN]) return signOut('That is no token. Paste the operator token.');
  $('sign-in-error').textContent = '';
  poll();
};
$('sign-out').onclick = () => signOut('');
$('pick').onsubmit = event => {
  event.preventDefault();
  const typed = $('group').value.trim();
  pickedGroup = /^\d{1,3}([\s,]\d{3})+$/.test(typed) ? typed.replace(/\D/g, '') : typed;
  poll();
};
$('open-group').onclick = () => {
  openedGroup = shownGroup;
  pickedGroup = $('group').value = `${shownGroup}`;
  poll();
};
$('show-all').onclick = () => {
  listed = Infinity;
  poll();
};
$('map').onpointermove = event => point(map.at(event.offsetX, event.offsetY));
$('map').onpointerleave = () => point(chosen);
$('map').onclick = event => choose(map.at(event.offsetX, event.offsetY));
$('map').onkeydown = event => {
  const step = {ArrowLeft: -1, ArrowRight: 1, ArrowUp: -map.columns, ArrowDown: map.columns, Home: -Infinity, End: Infinity}[event.key];
  if (step === undefined) return;
  event.preventDefault();
  choose(fleet.names[Math.max(0, Math.min(fleet.names.length - 1, fleet.names.indexOf(chosen) + step))]);
};

if (sessionStorage[TOKEN]) poll(); else signOut('');
