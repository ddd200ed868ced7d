# A host name without a scheme was taken for a file

**Found by** the independent client test (model-run).

**Symptom.** `--output localhost:6000` or `decoder.lan:9000?passphrase=...` recorded to a file of that name, and logged the passphrase.

**Cause.** Only a numeric address was recognized.

**Fix.** `NAME:PORT` is an error if it has options, or if `NAME` is empty or `localhost`. Any other gives a warning, because a file name can end with a time of day.

**Test.** `Url.AHostNameWithoutASchemeIsNoFile`.
