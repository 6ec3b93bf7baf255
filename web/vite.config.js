export default {
  logLevel: "warn",
  build: {
    modulePreload: false,
    // src/coordinator/console embeds these files by name.
    rollupOptions: {
      input: { console: "index.html", service_worker: "src/service_worker.ts" },
      output: { entryFileNames: "[name].js", assetFileNames: "console[extname]" },
    },
  },
  test: {
    fileParallelism: false,
    testTimeout: 120_000,
    hookTimeout: 120_000,
    expect: { poll: { timeout: 20_000 } },
  },
};
