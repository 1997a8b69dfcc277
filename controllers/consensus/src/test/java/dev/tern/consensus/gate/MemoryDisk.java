package dev.tern.consensus.gate;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Behaves as {@link FolderDisk} should, and is quick enough to try rare orders of events. */
final class MemoryDisk implements Disk {
  private record Content(long term, String vote, List<Entry> log, int snapshot, boolean forgetful) {
    static final Content EMPTY = new Content(0, "", List.of(), 0, true);

    Content with(boolean mark) {
      return new Content(term, vote, log, snapshot, mark);
    }
  }

  private Content content = Content.EMPTY;
  private Map<String, Long> lives = Map.of();
  private BootNote note;
  private BootNote noteAtStart;
  private boolean noting;
  private int writesLeft = -1;

  @Override
  public List<Entry> open() {
    noting = false;
    noteAtStart = note;
    if (content.log.isEmpty() || (note != null && !promises().keep(note.promises()))) {
      write(content.with(true));
    }
    return content.log;
  }

  @Override
  public void close() {}

  private void step() {
    if (writesLeft >= 0 && writesLeft-- == 0) {
      throw new Failure(null);
    }
  }

  private void write(Content next) {
    step();
    content = next;
    step();
    if (noting) {
      note = new BootNote(promises(), true);
    }
  }

  @Override
  public BootNote noteAtStart() {
    return noteAtStart;
  }

  @Override
  public Promises promises() {
    return promises(content.log);
  }

  private Promises promises(List<Entry> log) {
    return new Promises(log.isEmpty() ? 0 : 1, content.term, content.vote, Entry.end(log));
  }

  @Override
  public boolean forgetful() {
    return content.forgetful;
  }

  @Override
  public int snapshotLength() {
    return content.snapshot;
  }

  @Override
  public Map<String, Long> livesAtStart() {
    return lives;
  }

  @Override
  public void saveLives(Map<String, Long> known) {
    step();
    lives = Map.copyOf(known);
    step();
  }

  @Override
  public void madeUp() {
    if (content.forgetful) {
      write(content.with(false));
    }
  }

  @Override
  public void doubtNote() {
    Promises before = noteAtStart == null ? Promises.NONE : noteAtStart.promises();
    note = new BootNote(noting ? promises() : before, false);
    noting = false;
  }

  @Override
  public void keepNote() {
    noting = true;
    note = new BootNote(promises(), true);
  }

  @Override
  public void saveVote(long term, String vote) {
    write(new Content(term, vote, content.log, content.snapshot, content.forgetful));
  }

  @Override
  public void saveLog(List<Entry> log) {
    int shared = Entry.shared(content.log, log);
    if (shared < content.log.size()) {
      note = noting ? new BootNote(promises(log.subList(0, shared)), true) : note;
      write(withLog(log.subList(0, shared), content.snapshot));
    }
    write(withLog(log, content.snapshot));
  }

  @Override
  public void saveSnapshot(List<Entry> committed) {
    boolean agrees = Entry.shared(content.log, committed) == committed.size();
    write(withLog(agrees ? content.log : committed, committed.size()));
  }

  private Content withLog(List<Entry> log, int snapshot) {
    return new Content(content.term, content.vote, List.copyOf(log), snapshot, content.forgetful);
  }

  @Override
  public void failAfter(int writes) {
    writesLeft = writes;
  }

  @Override
  public void loseNote() {
    note = null;
  }

  @Override
  public void wipe() {
    content = Content.EMPTY;
    lives = Map.of();
  }

  @Override
  public void damage(RandomGenerator random) {
    int kept = random.nextInt(content.log.size() + 1);
    if (kept < content.snapshot) {
      wipe();
    } else {
      content = withLog(content.log.subList(0, kept), content.snapshot).with(true);
    }
  }

  @Override
  public Runnable copy() {
    Content copy = content;
    Map<String, Long> known = lives;
    return () -> {
      content = copy;
      lives = known;
    };
  }
}
