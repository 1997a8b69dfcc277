// Makes the calls with the client of Hey API, which checks each request and answer by its schema.
import assert from 'node:assert';
import {readFileSync} from 'node:fs';
import * as sdk from './typescript/sdk.gen';
import {client} from './typescript/client.gen';

client.setConfig({baseUrl: process.env.API, auth: process.env.TOKEN});
const calls = JSON.parse(readFileSync('calls.json', 'utf8'));
let last;
const filled = values => Object.fromEntries(Object.entries<any>(values)
  .map(([name, value]) => [name, value[0] === '$' ? last[value.slice(1)] : value]));
for (const {id, path, query, body, status, has} of calls) {
  const given = Object.entries({path: filled(path), query: filled(query)}).filter(([, it]) => Object.keys(it).length);
  const {data, error, response} = await sdk[id]({...Object.fromEntries(given), body});
  assert.equal(response?.status, status, `${id}: ${error?.message ?? JSON.stringify(error)}`);
  assert.ok(status === 200 ? data && !error : error.detail, `${id}: ${error}`);
  for (const [name, value] of Object.entries(has)) assert.deepEqual(data[name] ?? null, value, `${id}: ${name}`);
  last = data;
}
console.log(`TypeScript: ${calls.length} calls`);
