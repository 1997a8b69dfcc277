package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a change leaves under one name, from which a {@link Schema} builds the resource. It also
 * tells of the change's end state, in which the resources of earlier kinds are saved already.
 */
public interface Written {
  ResourceName id();

  int tenant();

  int key();

  long revision();

  Fields fields();

  /** The cluster's feature level. */
  int level();

  /** The group that the change will be in. */
  long group();

  /** What had the name before the change. */
  @Nullable Resource before();

  /** The same, unless the change deleted it on the way. */
  @Nullable Resource continued();

  /** Whether an operation names it. Otherwise it is only saved again with what it depends on. */
  boolean isNamed();

  /** Whether a put makes it as it may have been read, in a state that can be kept but not made. */
  boolean isPutBack();

  /** Whether the last operation to speak of its outside address gave one. */
  boolean namesOutside();

  /** The key of what a reference names, or {@link Resource#NO_KEY}. */
  int keyOf(Field<String> reference);

  /** The key of a name that it has in the field, at this path. */
  int keyOf(String path, Field<?> field, String name);

  Resource saved(Kind kind, int key);

  /** What a saved resource of its tenant refers to. It is a refusal if the change deletes that. */
  Resource referent(Resource from, Kind kind, int key);

  /**
   * Whether the change gives another value to a field with followers, in what the reference names.
   */
  boolean follows(Field<String> reference);

  /** What the reference's name stood for before the change, if the change writes that. */
  @Nullable Resource formerly(Field<String> reference);

  /** Whether no other resource has the claim, or is about to keep it. */
  boolean mayTake(Claim claim);

  /** Another subnet of the network or router that overlaps the range. */
  @Nullable Subnet overlapping(int parent, Cidr range);

  /** The refusal of an address that is not a host of its range. */
  Refusal outside(Field<Integer> address, Cidr range);

  /**
   * Settles its outside address and the gateway for that. An address that comes to another use gets
   * another zone, so that no connection outlives that.
   *
   * @param used whether it leads anywhere
   * @param sameUse whether it leads where it did
   */
  OutsideAddress outsideAddress(
      Field<String> network, Field<Integer> address, boolean used, boolean sameUse);

  /** The /64 that the subnet has from the pool behind this router, or else a free one. */
  Cidr freePrefix(int router);

  /** Where the subnet's prefix is routed, if it is from that pool. */
  Subnet.@Nullable Outside outsideOf(Cidr prefix, int router);

  /** The external network that the guests of this network are on, if any. */
  @Nullable ExternalNetwork segmentUnder(int network);

  boolean broadcasts(int network);

  boolean byOperator();

  /** Whether Tern gave the port this MAC: now, or earlier, as far as that can be told. */
  boolean isAllocated(long mac);

  /** Gives a subnet's router this address on its physical segment, and a gateway. */
  OutsideAddress routerOnSegment(ExternalNetwork segment, ExternalNetwork.Range range, int ip);

  /** Refuses an address of the segment that a switch may still serve for another tenant. */
  void checkReleased(ExternalNetwork segment, IpAddress ip, Field<?> field);

  default String name() {
    return id().name();
  }

  /** Whether the saved form may have what {@link FeatureLevel#GUESTS} brought. */
  default boolean hasGuests() {
    return Feature.GUEST_FIELDS.at(level());
  }

  /** A field that is required, allocated, or has a default. */
  default <T> T get(Field<T> field) {
    T byDefault = field.byDefault;
    return byDefault == null ? fields().require(field) : fields().getOr(field, byDefault);
  }

  /** The keys of what a list names, each once. */
  default List<Integer> keysOf(Field<List<String>> references) {
    List<String> names = fields().getOr(references, List.of());
    var keys = new IntArrayList(names.size());
    for (String name : names) {
      int key = keyOf(references.name(), references, name);
      if (!keys.contains(key)) {
        keys.add(key);
      }
    }
    return keys.size() == 1 ? List.of(keys.getInt(0)) : List.copyOf(keys);
  }
}
