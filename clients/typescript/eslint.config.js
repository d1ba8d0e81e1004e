import tseslint from "typescript-eslint";

export default tseslint.config({ ignores: ["build", "eslint.config.js"] }, tseslint.configs.recommendedTypeChecked, {
  languageOptions: { parserOptions: { projectService: true } },
});
