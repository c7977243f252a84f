# N196: a put that kept the grants of a waiting move ended the timed change

**Found by** an independent tester that is a model, in the retest of N40.

**How it showed.** Tomorrow's spec was put with another priority, and then exactly, while it loaded. The move lost its node and was taken back, and the timed change was gone.

**Cause.** N40's fix covered puts with new grants. An edit still dropped the timed change at once.

**Fix.** Both go by one rule: the timed change ends when the same spec has the chain and can no longer be taken back.

**Tests.** `WaitingMove.SoDoesOneThatKeepsTheGrantsOfTheMove`, and `AnEditOfTheSpecThatRunsEndsATimedChangeToTheSameAtOnce` for what must stay as it was.
