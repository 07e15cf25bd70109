// The dashboard's scripts are modules that run in a browser.

const browser = ['AbortSignal', 'Text', 'URL', 'URLSearchParams', 'addEventListener', 'document', 'fetch', 'location', 'setTimeout'];
const errors = ['eqeqeq', 'no-const-assign', 'no-dupe-keys', 'no-eval', 'no-fallthrough', 'no-undef', 'no-unreachable', 'no-unused-vars', 'no-var', 'prefer-const'];

export default [{
  languageOptions: { sourceType: 'module', globals: Object.fromEntries(browser.map(name => [name, 'readonly'])) },
  rules: Object.fromEntries(errors.map(rule => [rule, 'error'])),
}];
