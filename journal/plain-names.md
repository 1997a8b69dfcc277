# Plain names for classes

## The problem

Many classes were named by a metaphor, such as `Alibi` for the comparison of a log with its receipts, or by a word that meant something else in another module, such as `Part`.
A newcomer had to open each to learn its job. Also `cli/` and `testing/` used each other, and production certificates were made in `testing/`.

## The choice

A class whose name did not suggest its job got one that does, in one commit, by a script that left strings and stored files alone. A one-word name stayed where the manual uses that word,
as for `Receipt`, or where its package explains it, as for `pipeline.Routing`. `Lives` became `MemberLives`, and not `Incarnations`, since a stored file and the log's messages say "life".

`client` and `launcher` moved to `platform/`. Now `cli/` uses `testing/` for `tern bench`, `load` and `check`, and both use `platform/`.

## The names

Patches in `experiments/` and the prose of older entries have the old names. Log lines name their class, so they have the new ones.

| Module | Names |
| --- | --- |
| consensus | Doorkeeper → `RestartGateRunner`, Scrutiny → `ReceiptGuard`, Laggards → `SnapshotLaggards`, Moves → `VoterChanges`, Newcomers → `JoiningMembers`, Stall → `StallDetector`, Forgetful → `DataLossMarker`, Seal → `FileEnvelope`, Alibi → `ReceiptComparison`, Lives → `MemberLives`, Ballot → `VoteHoldback`, Gate → `RestartGate`, Note → `BootNote`, Report → `GateReport`, Round → `GateRound`, Forgeries → `SyntheticMessages`, Internals → `JRaftInternals`, Repeats → `AppliedEntryFilter`, Replies → `CorrectedReplies`, Doubt → `LogDoubt`, Enlargement → `PendingVoters` |
| chassis | Intake → `FeedIntake`, Lead → `ShardLead`, Lulls → `IntakePauses`, Peaks → `PeakQuartile`, Pulse → `NodeSpeed`, Reports → `ReportPacer`, Starvation → `StarvedSwitches`, Sector → `SwitchPartition`, Trust → `TableVerification`, Descent → `HistoryCheck`, Cover → `TwinSwitchState`, Allowance → `BulkWorkLimits`, Author → `VersionAuthor`, Backlog → `SwitchBacklog`, Crowds → `PendingTableReads`, Duty → `DrivingDuty`, Fill → `FullTable`, Pace → `ChassisTimings`, Rounds → `SwitchRotation`, Survey → `PartitionProgress`, Turn → `BundleTurn`, Listing → `FlowDump`, Nudges → `LateAnswerProbes`, Swap → `VersionSwap`, Watch → `EditDetector`, Excerpt → `SheetExcerpt`, Excerpts → `SheetExcerpts`, Sheet → `RuleSheet`, Parking → `ParkedChanges`, Share → `TenantOnSwitch` |
| config | Courtesy → `ReuseSkipLimit`, Cutoff → `GuestCutoff`, Consequences → `DependantDrafts`, Seating → `SeatAllocator`, Outlets → `OutsideAddressAllocator`, Leavers → `StaleSwitches`, Marks → `InterfaceMarks`, Spending → `BudgetSpending`, Clearance → `TenantRemoval`, Holdings → `TenantResources`, OutletFields → `OutsideAddressFields` |
| model | Outlet → `OutsideAddress` |
| input | Interest → `FollowerFilter`, Fitness → `SwitchFitness`, Place → `ChangePlace`, Reach → `ChangeScope`, Spread → `ControllerLayout`, Survival → `SurvivalForecast`, Advice → `OperatorAdvice`, Until → `WaitCondition`, Doorstep → `StartupQueue`, Payer → `TenantQueue`, Debts → `SwitchBacklogs`, Unwritten → `ClusterBacklog`, Turns → `DeferredChanges`, Meter → `ApplyTimer`, Growth → `Throughput`, Places → `RetryPlaces` |
| logical | Difference → `TenantDifference`, Part → `TenantPart`, Placed → `PlacedRecipe`, Recent → `RecentValues`, Routed → `RoutedRecords`, Tally → `PortCounts` |
| agent | Desk → `HandlerRegistry`, Rivals → `GatewayFencing`, Allowances → `QuestionLimits`, Inquiries → `SharedAddressProbes`, Nudger → `ConnectionNudger`, Orphans → `OrphanedFlows`, Piece → `DatagramPiece`, Quotes → `QuotedPackets`, Standing → `SharerState`, Tallies → `AnnouncementCounters`, Witness → `LastAnnouncers`, Latch → `SavedRulesLatch`, Rollback → `SavedRulesCheck`, Bequest → `RestartNotes`, Mirror → `DatabaseMirror`, Memo → `RoundCache`, Rations → `GuestLimits`, Reception → `ServiceListener`, Retirement → `AuthorityRetirement`, Renewal → `CertificateRenewal` |
| confirm | Testimony → `ReportSnapshot`, Lack → `UnconfirmedRange`, Arrears → `OverdueWork`, Demand → `ReportDemand`, Stamp → `HistoryStamp`, Hearing → `HeardSwitches`, Holdups → `InstallBlockers`, Mentions → `TenantShardIndex`, Obstacle → `FirstBlocker`, Lineage → `ReplicaHistoryCheck`, Absences → `AbsenceJudge` |
| node | Heirs → `SecondReplicaChoice`, Descriptors → `DescriptorShare`, Expiries → `CertificateExpiries`, Scope → `LoopScope`, Room → `RequestMemory`, Board → `PlacementDraft`, Shifts → `ReplicaMoves`, Copies → `ShardNodes`, Beat → `NodeReport`, Offer → `MapOffer`, Work → `WorkState` |
| stream | Past → `PastSnapshots`, Rewinds → `RewindPolicy`, Standby → `StandbyPolicy`, Refusals → `RefusalLog` |
