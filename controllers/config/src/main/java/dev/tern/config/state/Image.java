package dev.tern.config.state;

import dev.tern.config.command.Answers;
import dev.tern.config.command.Levels;
import dev.tern.config.command.UpPorts;
import dev.tern.config.numbers.Numbers;
import dev.tern.config.store.FrozenRecords;
import dev.tern.config.store.Loader;
import dev.tern.config.store.Records;
import dev.tern.config.table.Section;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.model.Switch;
import dev.tern.node.Digests;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import dev.tern.stream.Position;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state at one moment. Capturing it copies little; sorting and encoding are left to the
 * methods, which belong on another thread. Equal states give equal bytes:
 *
 * <pre>
 * "TCFG" | version | block: position, revision, numbers, tokens, the limit on rules if set
 * block: tombstones | block: successions, from version 2 on
 * block: feature levels, seats, the ports that are up and later kinds' keys, from version 3 on
 * block: where the history began, and when each switch's ports were reported, from version 4 on
 * count | sections, each an id and a block, from version 5 on. An id may repeat
 * count | blocks of resources
 * clocks | count | pages of answers, each a time and a block
 * </pre>
 *
 * <p>Every version is read. From version 3 on, each resource and tombstone comes after its length.
 * Resources are in the order of kinds, and from version 5 on in that of tenants.
 *
 * <p>It is written in the version of the feature level, so that every member can read it. A level
 * below {@link FeatureLevel#OLDEST_PEER} is saved in that one's version.
 */
public final class Image {
  static final int MAGIC = 0x54434647;
  private static final int VERSION = 10;
  private static final int RESOURCES_PER_BLOCK = 1_024;
  private static final long PART_MILLIS = 5_000;

  /** Adjoining pages of answers. */
  public static final class Part {
    private final List<Answers.Page> pages;

    private Part(List<Answers.Page> pages) {
      this.pages = pages;
    }

    /**
     * Pages only grow, and each begins with the hash of a key. So in one cluster their beginnings,
     * lengths and times tell their content.
     */
    public long id() {
      var id = Digests.HASH.hashStream();
      for (Answers.Page page : pages) {
        byte[] entries = page.entries();
        id.putBytes(entries, 0, Math.min(entries.length, 2 * Long.BYTES))
            .putInt(entries.length)
            .putLong(page.writtenAt());
      }
      return id.getAsLong();
    }

    public void writeTo(OutputStream stream) throws IOException {
      var out = new DataOutputStream(stream);
      for (Answers.Page page : pages) {
        writeBlock(out, page.entries());
        out.writeLong(page.writtenAt());
      }
    }
  }

  private final Position position;
  private final int version;
  private final Levels levels;
  private final long revision;
  private final long historyBegan;
  private final @Nullable Long rulesPerChange;
  private final FrozenRecords live;
  private final List<Switch> deletedSwitches;

  private final byte[] tombstones;
  private final byte[] successions;
  private final Numbers numbers;
  private final UpPorts upPorts;
  private final Consumer<ByteBuf> tokens;
  private final Answers.Captured answers;
  private final List<Map.Entry<Integer, Consumer<ByteBuf>>> sections = new ArrayList<>();

  public Image(State state) {
    position = state.position;
    levels = state.levels;
    version = Math.clamp(levels.current(), FeatureLevel.OLDEST_PEER, VERSION);
    historyBegan = state.historyBegan;
    revision = state.revision;
    rulesPerChange = state.rulesPerChange;
    live = state.store.freezeResources();
    deletedSwitches = state.tombstones.switches();
    tombstones = Wire.toBytes(out -> state.tombstones.write(out, Image::writeResource));
    successions = Wire.toBytes(state.successions::write);
    numbers = state.numbers.copy();
    upPorts = state.upPorts.copy();
    tokens = state.tokens.capture();

    answers = state.answers.capture();
    state
        .sections()
        .forEach(
            (id, section) -> {
              if (section.since() <= version) {
                section.capture().forEach(block -> sections.add(Map.entry(id, block)));
              }
            });
  }

  public Position position() {
    return position;
  }

  /** Every resource and tombstone, by kind and then key. */
  public List<Resource> resources() {
    List<Resource> all = new ArrayList<>();
    live.byKind(
        _ -> true,
        deletedSwitches,
        (bytes, start, length) ->
            all.add(ResourceCodec.read(Unpooled.wrappedBuffer(bytes, start, length))));
    return all;
  }

  /** The records that take a logical shard from nothing to this state. */
  public List<byte[]> records(Shard shard) {
    return recordsAlone().apply(shard);
  }

  /** The same for any shard. It keeps nothing else of this image in memory. */
  public Function<Shard, List<byte[]>> recordsAlone() {
    FrozenRecords frozen = live;
    List<Switch> deleted = deletedSwitches;
    return shard -> records(frozen, deleted, shard);
  }

  private static List<byte[]> records(
      FrozenRecords live, List<Switch> deletedSwitches, Shard shard) {
    List<byte[]> records = new ArrayList<>();
    live.byKind(
        shard::owns,
        deletedSwitches,
        (bytes, start, length) -> records.add(ConfigRecord.Put.encode(bytes, start, length)));
    return records;
  }

  /** Writes the head, and then each of the parts. */
  public void writeTo(OutputStream stream) throws IOException {
    writeHead(stream);
    for (Part part : parts()) {
      part.writeTo(stream);
    }
  }

  /**
   * The pages of answers, cut by their times so that every member cuts them alike. Only the first
   * and the last parts differ from those of an image that was captured a little earlier.
   */
  public List<Part> parts() {
    List<Answers.Page> pages = answers.pages();
    List<Part> parts = new ArrayList<>();
    int from = 0;
    for (int to = 1; to <= pages.size(); to++) {
      if (to == pages.size()
          || pages.get(to).writtenAt() / PART_MILLIS != pages.get(from).writtenAt() / PART_MILLIS) {
        parts.add(new Part(pages.subList(from, to)));
        from = to;
      }
    }
    return parts;
  }

  /** Writes everything before the first page of answers. */
  public void writeHead(OutputStream stream) throws IOException {
    DataOutputStream out = new DataOutputStream(new BufferedOutputStream(stream));
    out.writeInt(MAGIC);
    out.writeInt(version);
    writeBlock(
        out,
        Wire.toBytes(
            head -> {
              head.writeLong(position.cluster())
                  .writeLong(position.group())
                  .writeLong(position.chain())
                  .writeLong(revision);
              numbers.write(head);
              tokens.accept(head);
              if (rulesPerChange != null) {
                head.writeLong(rulesPerChange);
              }
            }));
    writeBlock(out, tombstones);
    writeBlock(out, successions);
    writeBlock(
        out,
        Wire.toBytes(
            block -> {
              levels.write(block);
              numbers.seats.write(block);
              upPorts.write(block);
              numbers.writeLaterKeys(block, levels.current());
            }));
    writeBlock(out, Wire.toBytes(block -> upPorts.writeReportedAt(block.writeLong(historyBegan))));
    out.writeInt(sections.size());
    for (var section : sections) {
      out.writeInt(section.getKey());
      writeBlock(out, Wire.toBytes(section.getValue()));
    }

    try {
      live.byTenant(new BlockWriter(out, live.size()));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    out.writeLong(answers.clock());
    out.writeLong(answers.logTime());
    out.writeLong(answers.openedAt());
    out.writeInt(answers.pages().size());
    out.flush();
  }

  /** Writes so many resources in blocks. */
  private static final class BlockWriter implements Records.Sink {
    private final DataOutputStream out;
    private final ByteBuf block = Unpooled.buffer();
    private int left;
    private int leftInBlock;

    BlockWriter(DataOutputStream out, int count) throws IOException {
      this.out = out;
      left = count;
      out.writeInt(Math.ceilDiv(count, RESOURCES_PER_BLOCK));
    }

    @Override
    public void accept(byte[] bytes, int start, int length) {
      if (leftInBlock == 0) {
        leftInBlock = Math.min(left, RESOURCES_PER_BLOCK);
        left -= leftInBlock;
        Wire.writeVarLong(block.clear(), leftInBlock);
      }
      block.writeInt(length).writeBytes(bytes, start, length);
      if (--leftInBlock == 0) {
        try {
          out.writeInt(block.writerIndex());
          out.write(block.array(), 0, block.writerIndex());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private static void writeResource(ByteBuf out, Resource resource) {
    int start = out.writerIndex() + Integer.BYTES;
    ResourceCodec.write(out.writeInt(0), resource);
    out.setInt(start - Integer.BYTES, out.writerIndex() - start);
  }

  public static State read(InputStream stream) throws IOException {
    DataInputStream in = new DataInputStream(new BufferedInputStream(stream));
    if (in.readInt() != MAGIC) {
      throw new IOException("this is not a snapshot of Tern's configuration");
    }
    int version = in.readInt();
    if (version < 1 || version > VERSION) {
      throw new IOException(
          "the snapshot has format "
              + version
              + ", and this version of Tern reads formats up to "
              + VERSION);
    }
    State state = new State();
    ByteBuf head = Unpooled.wrappedBuffer(readBlock(in));
    state.position = new Position(head.readLong(), head.readLong(), head.readLong());
    state.revision = head.readLong();
    state.numbers.read(head);
    state.tokens.read(head, version);
    state.rulesPerChange = head.isReadable() ? head.readLong() : null;
    Function<ByteBuf, Resource> resource =
        version >= 3
            ? from -> ResourceCodec.read(from.readSlice(from.readInt()))
            : ResourceCodec::readWithoutAdditions;
    state.tombstones.read(Unpooled.wrappedBuffer(readBlock(in)), resource);
    if (version >= 2) {
      state.successions.read(Unpooled.wrappedBuffer(readBlock(in)));
    }
    if (version >= 3) {
      ByteBuf block = Unpooled.wrappedBuffer(readBlock(in));
      state.levels = Levels.read(block);
      state.numbers.seats.read(block);
      state.upPorts.read(block);
      state.numbers.readLaterKeys(block);
    }
    if (version >= 4) {
      ByteBuf block = Unpooled.wrappedBuffer(readBlock(in));
      state.historyBegan = block.readLong();
      state.upPorts.readReportedAt(block);
    }
    for (int left = version >= 5 ? in.readInt() : 0; left > 0; left--) {
      int id = in.readInt();
      Section section = state.sections().get(id);
      if (section == null) {
        throw new IOException("the snapshot has section " + id + ", which needs a newer Tern");
      }
      section.read(Unpooled.wrappedBuffer(readBlock(in)));
    }

    var loader = new Loader(state.store);
    ByteBuf block = Unpooled.buffer();
    for (int left = in.readInt(); left > 0; left--) {
      int size = in.readInt();
      in.readFully(block.clear().ensureWritable(size).writerIndex(size).array(), 0, size);
      for (int count = Wire.readCount(block); count > 0; count--) {
        if (version >= 3) {
          int length = block.readInt();
          loader.accept(block.array(), block.skipBytes(length).readerIndex() - length, length);
        } else {
          FrozenRecords.pass(resource.apply(block), loader);
        }
      }
    }
    var stored = CompletableFuture.runAsync(loader::finish);
    Answers.Captured answers =
        new Answers.Captured(in.readLong(), in.readLong(), in.readLong(), new ArrayList<>());
    for (int pages = in.readInt(); pages > 0; pages--) {
      answers.pages().add(new Answers.Page(readBlock(in), in.readLong()));
    }
    state.answers.restore(answers);
    stored.join();
    state.store.weighLoadedNotes();
    return state;
  }

  static void writeBlock(DataOutputStream out, byte[] block) throws IOException {
    out.writeInt(block.length);
    out.write(block);
  }

  static byte[] readBlock(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < 0) {
      throw new IOException("the snapshot has a block of negative length");
    }
    byte[] block = new byte[length];
    in.readFully(block);
    return block;
  }
}
