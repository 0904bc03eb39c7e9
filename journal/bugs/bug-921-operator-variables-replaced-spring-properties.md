# Bug 921: the operator's environment variables replaced a Spring application's certificate

- **Found by:** a model's independent test.
- **Symptom:** Started from a shell with `TIDEMARK_CERTIFICATES`, an application committed as `admin`, although `application.properties`
  named another certificate. `TIDEMARK_SERVERS` and `TIDEMARK_SITE` did the same to the cluster and the site.
- **Cause:** Under Spring's relaxed binding, the command's variables and the starter's properties have the same names.
- **Fix:** `CommandVariables` binds the three properties a second time without the environment. If the result differs, the start fails and
  names the variable. A placeholder, `tidemark.servers=${TIDEMARK_SERVERS}`, accepts it. If only the variable is set, it applies with a warning.
- **Rejected:** Ignoring the variables, or renaming the properties. A deployment that overrides a packaged default with a variable would
  then connect to that default without a message.
- **Cost:** Such a deployment needs the placeholder; it is an upgrade step.
- **Test:** `CommandVariablesTest`.
