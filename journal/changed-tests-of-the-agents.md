# The agents' tests that the new life cycle changed

They are in `agent_test` unless it says otherwise, and go by their names in 0.4.0. `WayBack` is now `Checklists`, and `Proofs` is `NewGrants`.
Tests of mixed releases went with those releases, and are not listed.

## Replaced, because the rule is another

| Old test | Now asserts |
|---|---|
| `AGrantStartsOnlyWhenAResultHasReachedASink` | A grant is reported only after a word in time. |
| `ASpareCameraThatHasGoneHoldsUpNoChangeOfItsModel`, `HoldsUpNoChangeOfItsModelWhileAnotherStageSkips`, `NorWhileTheJoinDoes`, `OrACameraThatFails`, `ALineCanGainABranchThatIsQuiet`, `ANewCameraWithNoProgramFailsTheTrialOfAGraph`, `TheChangeOfItsModelIsTakenBackWithinTwoSeconds` | The trial stays open, and names exactly the untested programs. |
| `OrAnUnchangedOneWhoseCameraSkips` (N355) | Its model had changed node, so it is untested. A new test has one that stays. |
| `OneThatStaysSoHoldsUpNoOtherSink`, `ATriggeredCameraThatStaysBrokenHoldsUpNoOtherSink` | A new camera that fails three times fails the trial. An absent one does not. |
| `OneThatSkipsWhereTheOldOneGaveResultsDoesNot`, `OneThatKeepsTheFrameFromTheNextDoesNot` | A stage's skip passes it. |
| `ASkipDoesNotAnswerForALaterStageThatHasFailed` | After one failure a new chain runs, with that stage untested. |
| `NorWhileThatModelsCameraSkips` | The drain ends, and names the model. |
| `AFallbackCarriesANewSpecWhoseStageFailsOnTrial`, `AGraphPassesItsTrialByAFallbackButOnlyByOneThatGivesAResult` | The trial fails. The first still holds the loss to `gap_us`. |
| `ATimedSpecWithNothingToGoBackToRunsOnlyOnceItGivesAResult` | The broken one is retired by its abort. |
| `GiveAnInterruptedChainItsOldModelBack` | The change says why it failed, and the chain does not run. |
| `OldPathLost.*`, `AChangedChainFreesItsOldRoom` (N242) | The old spec keeps its room until the commit. |
| `TheAgentOfCamerasThatAllFailSaysSo`; `ANewGraphStartsOnlyOnceOneOfItsSourcesHasHadAFrame` in `feed_test` | One test: the graph stays `admitted` until a camera works. |
| `AFormerOneThatHearsLateCostsTheNextOneNoFrame`, `ACameraThatLosesTouchAsItsSpecIsReplacedSendsNoMore`, `TheFramesOfAFormerCameraThatHearsLateAreToldToo`, `ACameraThatIsOutOfTouchKeepsItsGraphsPhase` (K16) | The same of the frames. The camera is `unconfirmed`, where the change used to end. |
| The marked tests of K9, K10, K11, K15 and K39 | The camera is named. It stops when it confirms (K9), or follows within 0.4 s. These are weaker than the marked wishes, which no agent that has not heard can meet. |
| The marked tests of K7 and K50 in `tests/known` | They are in `test_sick_programs`. K50's waits until after the trial. |
| `ItAlsoLosesThoseBeforeThatProcessBegan` (N72), `N352TheFirstOnesCyclesStayCounted`, in `delivery_test` | The cycles are `unobserved`. Old records are summed up, and none counts twice. |

## The same assertion in another scene

| Test | What differs |
|---|---|
| `OnlyThoseThatAreSentEndADrain`, `SeldomCalled.*` | A frame comes in every 15 periods, and not 100 or 120, which is now a stopped line. |
| `ASoundOneDoesNotFailByIt` | A failing camera is cold for two frames, and not ten. |
| `ASpecThatKillsItsSourcesProgramIsTakenBack`, `SoIsOneThatKillsItsSinksProgram`, `ASpecThatGivesNoneOfItsSinksAResultIsTakenBack` | A size changes, so that the program is a changed one. |
| `ADrainingGrantDoesNotGetTheTurnBackWhenItsSuccessorIsToldToStop` | It waits 120 ms, and not 50, for the turn to pass. |
| `EndsWithAPutOfTheOldSpec` | It waits 200 ms for the confirmation. |
| `TheCyclesAfterATimedSwitchAreDueThoughItsGrantNeverStarts`; `ATableHasTheDutyOfASpecThatIsDueAndHasNoGrant` in `feed_test` | The change is armed first. |
| `AQuickOneWithALaxDeadlineGivesNoMoreTime` | Frames are lost, where the sink was slow, and the bound is a deadline and a second. |
| `ASoundSpecPassesItsTrial`, `ASoundSpecPassesItsTrialThoughTheOldGrantHasGone` (N333) | They wait for `running`. The second also asserts that no entry fails meanwhile. |
| `AnInstantThatComesNearerCostsNoFrameOfACameraThatIsOutOfTouch` | A correction of the clock moves the instant. |
| `ARepairWaitsForTheInstantAtWhichAFailedTimedChangeHandsBack` | It makes a real repair. |
| `APutThatATimedChangeWouldSupersedeBeginsIfTheOldSpecFails`, `InLine.*` (N364) | They no longer assert that the put waits. |
| `OneOnAGrantThatIsOnlyTriedHidesNoResult`, `OneThatWaitsForAGrantThatHasDiedIsToldInTime`, `AGrantThatIsOnlyTriedGivesNoResultThatLacksAnInput`, `ARetireInATrialLeavesNoFrameUntoldAndNoneUncounted` | The ledger hears no checklist, which keeps the trial open. |
| `RandomOnesOnFullLanesLoseNoFrameAndNeverShareALane` | It makes no put over an open trial, which used to be refused. |

## Deleted

| Tests | Why |
|---|---|
| Those of `Changeovers`, from `LeaveAChainThatSomebodyHasChangedSince` to `SetNoTimedChangeAgainThatHasBeenCancelled`, but for N309's | They were of undos, waiting specs and merged timed changes, which are gone. `ledger_test` has the rules of aborts. |
| `OneThatOnlySkipsDoesNotReplaceOneThatHasSkippedItsLastFrames`, `NorOneThatWasQuietLongAgo`, `ItReplacesOneThatIsQuietButForALastResult`, `NorOneThatOnlySkips`, `AModelThatOnlySkipsDoesNotReplaceOneOfAJoinThatNeverDid`, `ItStaysOnTrialIfTheOldOneSkippedNowAndThen`, `ADrainDoesNotHandASharedJoinToAModelThatOnlySkips`, `NorDoesADrainHandASharedJoinToACopyThatSkipsThoseFrames` | No model is compared with the one before it. |
| `DormantSpec.*`, `AChainGoesBackOnlyToASpecThatHasRoom` (N304), `AnOldSpecHoldsNoDrainWhileTheCameraIsAway` | An old spec is now migrated like any other, and this rig has no planner of repairs. |
| `AndDoesNotRunIfItsTrialIsEndedEarly`, `SoItDoesWhileAnAgentOnItsWayDropsTheMarkOfWhoSkipped` | That command and those marks are gone. |
| `AGrantThatLacksAnInputDoesNotStartOnTheResultsThatItShares` | A checklist has no entry for one input of a join. That was a regression, and the test [is back](bugs/n314-marks-of-a-shared-link.md). |
