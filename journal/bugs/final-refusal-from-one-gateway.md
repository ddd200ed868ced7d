# One outdated gateway ended subscribers, and one dead gateway hid a rejection

- **Found by:** the independent operator and admission tests (model-run).
- **How it showed:** running subscribers exited with `unknown_feed` after a 2 s interruption, because one gateway had missed a reload. With one gateway down,
  a revoked or expired subscriber never exited.
- **Cause:** a refusal from the configuration needed one gateway, and a rejected certificate needed all of them.
- **Fix:** one rule. A refusal is final when every other gateway has refused too or has been silent for 3 s. A running subscription also needs that no edge
  contradicts it, and that an edge agrees unless every gateway has refused.
- **Tests:** `FinalRefusal.*` in `tests/admission/verdict_test.cpp`.
- **Cost:** a mistyped feed name costs a handshake with each gateway, and about 4 s if one is down.
