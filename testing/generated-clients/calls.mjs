// Prints the calls that each client makes, and fails if the document has one that they leave out.
// A call must succeed unless it has a status, and its answer must hold what it "has", where null is absent.
// In its path, "$x" is member x of the answer before.
import {readFileSync} from 'node:fs';

const document = JSON.parse(readFileSync('openapi.json'));
const tenant = 't';
const resources = [
  ['switch', 'switches', {address: 'tcp:127.0.0.1:1', datapath_id: '00000000000000aa', tunnel_ip: '192.0.2.1'}],
  ['external_network', 'external_networks', {cidr: '198.51.100.0/24', gateway_ip: '198.51.100.1', switches: ['hv-0'], ranges: [{cidr: '203.0.113.0/24', gateway_ip: '203.0.113.1', pool: '203.0.113.0/25'}]}],
  ['tenant', 'tenants', {quota: {ports: 9}}],
  ['network', 'networks', {}],
  ['router', 'routers', {external_network: 'external_network', routes: [{destination: '10.9.0.0/16', nexthop: '10.0.0.9'}]}],
  ['subnet', 'subnets', {network: 'network', router: 'router', cidr: '10.0.0.0/24'}],
  ['security_group', 'security_groups', {rules: [{direction: 'ingress', protocol: 'tcp', port_min: 22}, {direction: 'egress', protocol: 112}]}],
  ['port', 'ports', {subnet: 'subnet', switch: 'hv-0', security_groups: ['security_group'], locked: true}],
  ['floating_ip', 'floating_ips', {external_network: 'external_network', port: 'port'}],
  ['load_balancer', 'load_balancers', {port: 'front', members: ['port']}],
].map(([kind, plural, fields]) => {
  const inTenant = document.components.schemas.KindInTenant.enum.includes(kind);
  const name = kind === 'tenant' ? tenant : kind;
  return {kind, plural, fields, list: inTenant ? {tenant} : {}, path: inTenant ? {tenant, name} : {name}};
});

const camel = words => words.replace(/(^|_)(.)/g, (_, __, letter) => letter.toUpperCase());
const each = (op, fields) => resources.map(it => ({op, kind: it.kind, ...it.path, ...fields(it)}));
const port = {tenant, name: 'port'};
const front = {tenant, name: 'front'};
const calls = [
  ...resources.flatMap(({kind, plural, fields, list, path}) => [
    ...(kind === 'load_balancer' ? [{id: 'putPort', path: front, body: {subnet: 'subnet'}}] : []),
    {id: `put${camel(kind)}`, path, body: fields},
    {id: `patch${camel(kind)}`, path, body: {labels: {a: 'b'}, description: 'é'}},
    {id: `get${camel(kind)}`, path, has: kind === 'security_group' ? {} : fields},
    {id: `list${camel(plural)}`, path: list, query: {label: 'a=b', limit: 1}},
  ]),
  {id: 'change', body: {ops: [...each('put', it => it.fields), ...each('patch', () => ({description: 'x'}))]}, query: {wait: 'installed', timeout: '300ms'}},
  {id: 'getGroup', path: {n: '$group'}},
  {id: 'listGroups'},
  {id: 'change', body: {ops: [{op: 'delete', kind: 'port', ...front}, ...each('delete', () => ({}))]}, query: {dry_run: true}},
  {id: 'patchSubnet', path: {tenant, name: 'subnet'}, body: {cidr: '10.1.0.0/24'}, query: {dry_run: true}},
  {id: 'deleteTenant', path: {name: tenant}, query: {cascade: true, dry_run: true}},
  {id: 'patchSecurityGroup', path: {tenant, name: 'security_group'}, body: {add_rules: [{direction: 'egress'}]}},
  {id: 'patchPort', path: port, body: {switch: 'hv-1'}, query: {wait: 'installed'}},
  {id: 'patchTenant', path: {name: tenant}, body: {quota: {networks: 7}}},
  {id: 'getTenant', path: {name: tenant}, has: {quota: {ports: 9, networks: 7}}},
  {id: 'patchPort', path: port, body: {clear: ['description']}},
  {id: 'getPort', path: port, has: {description: null, switch: 'hv-1', security_groups: ['security_group'], locked: true}},
  {id: 'patchPort', path: port, body: {description: 'y'}, query: {wait: 'installed'}},
  {id: 'listEvents', query: {from: '$group', resources: true}},
  {id: 'listEvents', query: {switch: 'hv-1'}},
  {id: 'searchAudit', query: {tenant}},
  {id: 'listEverywhere', query: {kind: 'port'}},
  {id: 'listSwitchPorts', path: {name: 'hv-1'}},
  {id: 'getSwitchRules', path: {name: 'hv-1'}},
  {id: 'listDatapaths'},
  {id: 'listAddresses', path: {name: 'external_network'}, query: {status: 'used'}, has: {used: 4}},
  {id: 'trace', path: port, query: {to: '10.0.0.1'}},
  {id: 'listTokens', path: {tenant}},
  {id: 'issueToken', path: {tenant}},
  {id: 'revokeToken', path: {tenant, id: '$id'}},
  {id: 'listNamedTokens'},
  {id: 'issueNamedToken', query: {name: 'nova', role: 'compute'}},
  {id: 'revokeNamedToken', path: {id: '$id'}},
  {id: 'addNode', path: {name: 'spare'}, body: {role: 'logical', host: '127.0.0.1', port: Number(process.env.BASE_PORT ?? 8400) + 396}},
  {id: 'listNodes'},
  {id: 'drainNode', path: {name: 'spare'}},
  {id: 'removeNode', path: {name: 'spare'}},
  {id: 'getMembers'},
  {id: 'setMembers', body: {members: ['input-0', 'input-1', 'input-2']}},
  {id: 'trustDisk', path: {name: 'input-1'}, status: 409},
  {id: 'getBackup'},
  {id: 'getStatus'},
  {id: 'getSwitchNames'},
  {id: 'getWaiting', path: {name: 'switch'}},
  {id: 'getTiming'},
  {id: 'getPort', path: {tenant, name: 'nothing'}, status: 404},
  ...resources.toSpliced(-1, 0, {kind: 'port', path: front}).toReversed().map(({kind, path}) => ({id: `delete${camel(kind)}`, path})),
  {id: 'forgetSwitch', path: {name: 'switch'}},
];

const missing = Object.values(document.paths).flatMap(Object.values).map(call => call.operationId)
  .filter(id => id && !calls.some(call => call.id === id));
if (missing.length) throw new Error(`nothing calls ${missing.join(', ')}`);
console.log(JSON.stringify(calls.map(call => ({path: {}, query: {}, status: 200, has: {}, ...call}))));
