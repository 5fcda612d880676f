import typescriptEslint from "typescript-eslint";

export default typescriptEslint.config(
  { ignores: ["loader/dist"] },
  {
    files: ["**/*.ts"],
    extends: [typescriptEslint.configs.recommendedTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "no-restricted-properties": ["error", { property: "innerHTML", message: "User text must stay text." }],
    },
  },
);
