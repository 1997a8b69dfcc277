package dev.tern.agent.services;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.AAAARecord;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.PTRRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.ReverseMap;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Answers one message of DNS. A tenant's own names come from its rules, and the others from the
 * operator's resolvers, which see the question and nothing else that the guest wrote.
 *
 * @param upstream null if the operator has given no resolver
 */
record NameServer(@Nullable Upstream upstream) {
  /** The longest query that is read. */
  static final int MOST_BYTES = 1232;

  private static final int TTL_SECONDS = 10;
  private static final int PLAIN_DATAGRAM = 512;
  private static final int IP_AND_UDP_BYTES = 28;
  private static final Name REVERSE = Name.fromConstantString("arpa.");

  record Host(String name, int network, InetAddress ip) {}

  /** What one tenant has. Names are in small letters, with no dot at the end. */
  interface Names {
    List<Host> called(String name, boolean withIpv6) throws IOException;

    List<Host> at(InetAddress ip) throws IOException;

    boolean hasDomain(String name) throws IOException;

    /** Of the asker's network, unless that has the default, which holds any answer. */
    int mtu() throws IOException;
  }

  interface Upstream {
    /** Unless the whole answer is wanted, it may be truncated. */
    byte[] send(Message query, boolean whole) throws IOException;
  }

  static NameServer using(List<InetSocketAddress> addresses) {
    return new NameServer(addresses.isEmpty() ? null : new Resolvers(addresses));
  }

  /**
   * The same server, for a query that steps aside while the resolvers have it. With no place there
   * it throws and gives no answer: a guest asks again after silence, but may not after a failure.
   */
  NameServer waitingAside(GuestLimits guestLimits, int alias) {
    Upstream resolvers = upstream;
    if (resolvers == null) {
      return this;
    }
    return new NameServer(
        (query, whole) -> {
          if (!guestLimits.stepAside(alias)) {
            throw new RejectedExecutionException("too many of its queries await the resolvers");
          }
          try {
            return resolvers.send(query, whole);
          } finally {
            guestLimits.stepBack(alias);
          }
        });
  }

  /** A message as TCP carries it. */
  static byte[] framed(byte[] message) {
    return ByteBuffer.allocate(Short.BYTES + message.length)
        .putShort((short) message.length)
        .put(message)
        .array();
  }

  /**
   * Null for what is no query.
   *
   * @param network the asker's. If some hosts of a name or an address are on it, only they count
   * @param stream whether it came by TCP
   */
  byte @Nullable [] answer(byte[] bytes, Names names, int network, boolean stream) {
    Header asked;
    try {
      asked = new Header(bytes);
    } catch (IOException _) {
      return null;
    }
    if (asked.getFlag(Flags.QR)) {
      return null;
    }
    var reply = new Message(asked.getID());
    Header header = reply.getHeader();
    header.setOpcode(asked.getOpcode());
    header.setFlag(Flags.QR);
    header.setFlag(Flags.RA);
    copyFlags(asked, header, Flags.RD, Flags.CD);
    Message query = parse(asked, bytes);
    if (query == null) {
      header.setRcode(asked.getOpcode() == Opcode.QUERY ? Rcode.FORMERR : Rcode.NOTIMP);
      return reply.toWire();
    }
    reply.addRecord(query.getQuestion(), Section.QUESTION);
    try {
      byte[] answer = answerSound(query, reply, names, network, stream);
      boolean fits =
          stream
              || answer.length <= PLAIN_DATAGRAM
              || answer.length <= Math.min(room(query), names.mtu() - IP_AND_UDP_BYTES);
      if (fits) {
        return answer;
      }
      reply.removeAllRecords(Section.ANSWER);
      header.setFlag(Flags.TC);
      return encode(query, reply, new Header(answer).getRcode());
    } catch (IOException _) {
      reply.removeAllRecords(Section.ANSWER);
      return encode(query, reply, Rcode.SERVFAIL);
    }
  }

  private byte[] answerSound(Message query, Message reply, Names names, int network, boolean stream)
      throws IOException {
    if (query.getOPT() != null && query.getOPT().getVersion() != 0) {
      return encode(query, reply, Rcode.BADVERS);
    }
    OptionalInt code = resolve(query, reply, names, network);
    if (code.isPresent()) {
      return finish(query, reply, code.getAsInt()).toWire(stream ? Message.MAXLENGTH : room(query));
    }
    if (upstream == null) {
      return encode(query, reply, Rcode.REFUSED); // The guest then tries its next server.
    }
    byte[] answer = forward(upstream, query, stream);
    // NXDOMAIN would deny every name below it too.
    boolean deniesOwnDomain =
        new Header(answer).getRcode() == Rcode.NXDOMAIN
            && names.hasDomain(plain(query.getQuestion().getName()));
    return deniesOwnDomain ? encode(query, reply, Rcode.NOERROR) : answer;
  }

  private static byte[] encode(Message query, Message reply, int code) {
    return finish(query, reply, code).toWire();
  }

  private static Message finish(Message query, Message reply, int code) {
    reply.getHeader().setRcode(code & 0xf);
    if (query.getOPT() != null && reply.getOPT() == null) {
      reply.addRecord(new OPTRecord(MOST_BYTES, code >>> 4, 0, dnssec(query)), Section.ADDITIONAL);
    }
    return reply;
  }

  /** The longest datagram that the guest asks for. */
  private static int room(Message query) {
    OPTRecord options = query.getOPT();
    return options == null
        ? PLAIN_DATAGRAM
        : Math.clamp(options.getPayloadSize(), PLAIN_DATAGRAM, MOST_BYTES);
  }

  private static @Nullable Message parse(Header header, byte[] bytes) {
    if (header.getOpcode() != Opcode.QUERY
        || header.getFlag(Flags.TC)
        || header.getCount(Section.QUESTION) != 1
        || header.getCount(Section.ANSWER) + header.getCount(Section.AUTHORITY) > 0
        || header.getCount(Section.ADDITIONAL) > 1) {
      return null;
    }
    try {
      return new Message(bytes);
    } catch (IOException | RuntimeException _) {
      return null;
    }
  }

  /** Fills the reply in, and returns its code, unless the name is not the tenant's. */
  private static OptionalInt resolve(Message query, Message reply, Names names, int network)
      throws IOException {
    Record question = query.getQuestion();
    Name name = question.getName();
    int type = question.getType();
    if (question.getDClass() != DClass.IN || !(Type.isRR(type) || type == Type.ANY)) {
      return OptionalInt.of(Rcode.REFUSED);
    }
    InetAddress address = addressIn(name);
    List<Host> hosts =
        address == null
            ? AddressNames.called(plain(name), type == Type.AAAA || type == Type.ANY, names)
            : AddressNames.at(address, names);
    if (hosts.isEmpty()) {
      // The operator's resolvers may know private addresses, but not the tenant's.
      boolean own =
          address == null
              ? name.labels() > 2 && names.hasDomain(plain(new Name(name, 1)))
              : isPrivate(address);
      if (!own) {
        return OptionalInt.empty();
      }
    }
    reply.getHeader().setFlag(Flags.AA);
    boolean near = hosts.stream().anyMatch(host -> host.network == network);
    List<Record> records = new ArrayList<>();
    for (Host host : hosts) {
      Record record =
          address == null
              ? addressRecord(name, host.ip)
              : new PTRRecord(name, DClass.IN, TTL_SECONDS, Name.fromString(host.name, Name.root));
      if ((!near || host.network == network) && (type == record.getType() || type == Type.ANY)) {
        records.add(record);
      }
    }
    Collections.shuffle(records);
    records.stream().distinct().forEach(record -> reply.addRecord(record, Section.ANSWER));
    return OptionalInt.of(
        hosts.isEmpty() && !names.hasDomain(plain(name)) ? Rcode.NXDOMAIN : Rcode.NOERROR);
  }

  private static byte[] forward(Upstream resolvers, Message query, boolean stream)
      throws IOException {
    Message asked = Message.newQuery(query.getQuestion());
    copyFlags(query.getHeader(), asked.getHeader(), Flags.CD, Flags.AD);
    if (query.getOPT() != null) {
      asked.addRecord(new OPTRecord(room(query), 0, 0, dnssec(query)), Section.ADDITIONAL);
    }
    byte[] answer = resolvers.send(asked, stream);
    var header = new Header(answer);
    header.setID(query.getHeader().getID());
    header.unsetFlag(Flags.AA);
    header.unsetFlag(Flags.RD);
    header.setFlag(Flags.RA);
    copyFlags(query.getHeader(), header, Flags.RD, Flags.CD);
    return ByteBuffer.wrap(answer).put(header.toWire()).array();
  }

  private static Record addressRecord(Name name, InetAddress ip) {
    return ip instanceof Inet6Address
        ? new AAAARecord(name, DClass.IN, TTL_SECONDS, ip)
        : new ARecord(name, DClass.IN, TTL_SECONDS, ip);
  }

  private static boolean isPrivate(InetAddress ip) {
    return ip.isSiteLocalAddress()
        || (ip instanceof Inet6Address && (ip.getAddress()[0] & 0xfe) == 0xfc);
  }

  /** The address that a reverse name stands for, if it names a whole one. */
  private static @Nullable InetAddress addressIn(Name name) {
    if (!name.subdomain(REVERSE)) {
      return null;
    }
    try {
      InetAddress ip = ReverseMap.fromName(name);
      return ReverseMap.fromAddress(ip).equals(name) ? ip : null;
    } catch (UnknownHostException _) {
      return null;
    }
  }

  private static String plain(Name name) {
    return name.canonicalize().toString(true);
  }

  private static int dnssec(Message query) {
    return query.getOPT() == null ? 0 : query.getOPT().getFlags() & ExtendedFlags.DO;
  }

  private static void copyFlags(Header from, Header to, int... flags) {
    IntStream.of(flags).filter(from::getFlag).forEach(to::setFlag);
  }
}
