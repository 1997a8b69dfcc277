package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import dev.tern.consensus.gate.LogEnd;
import java.util.List;

/**
 * Takes out of a leader's requests what this member has already applied, which is committed and so
 * the same on both. A leader whose answers were lost sends that again. JRaft takes entries that it
 * has dropped for a conflict, and refuses a snapshot that is behind it for as long as it is sent.
 * What is left of a request still passes JRaft's checks of the leader and its term. See {@code
 * SnapshotTransferTest}.
 */
public final class AppliedEntryFilter {
  private AppliedEntryFilter() {}

  public static AppendEntriesRequest after(LogEnd snapshot, AppendEntriesRequest request) {
    long covered = snapshot.index() - request.getPrevLogIndex();
    if (covered <= 0) {
      return request;
    }
    AppendEntriesRequest.Builder rest = request.toBuilder().clearEntries();
    List<EntryMeta> entries = request.getEntriesList();
    if (covered >= entries.size()) {
      return rest.clearData().setPrevLogIndex(0).setPrevLogTerm(0).build();
    }
    long bytes = entries.stream().limit(covered).mapToLong(EntryMeta::getDataLen).sum();
    return rest.addAllEntries(entries.subList((int) covered, entries.size()))
        .setData(request.getData().substring((int) bytes))
        .setPrevLogIndex(snapshot.index())
        .setPrevLogTerm(snapshot.term())
        .build();
  }

  /** JRaft accepts a snapshot of nothing at once. */
  public static InstallSnapshotRequest after(long appliedIndex, InstallSnapshotRequest request) {
    return request.getMeta().getLastIncludedIndex() > appliedIndex
        ? request
        : request.toBuilder()
            .setMeta(request.getMeta().toBuilder().setLastIncludedIndex(0))
            .build();
  }
}
