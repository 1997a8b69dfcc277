export default {
  input: './openapi.json',
  output: './typescript',
  plugins: ['@hey-api/client-fetch', 'zod', {name: '@hey-api/sdk', validator: true}],
};
