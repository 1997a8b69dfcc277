package dev.tern.agent.services;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.AAAARecord;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.ExtendedResolver;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.PTRRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Resolver;
import org.xbill.DNS.ReverseMap;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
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
  private static final Duration EACH_RESOLVER = Duration.ofSeconds(2);
  private static final Name REVERSE = Name.fromConstantString("arpa.");

  record Host(String name, int network, InetAddress ip) {}

  /** What one tenant has. Names are in small letters, with no dot at the end. */
  interface Names {
    List<Host> called(String name, boolean withIpv6) throws IOException;

    List<Host> at(InetAddress ip) throws IOException;

    boolean hasDomain(String name) throws IOException;
  }

  interface Upstream {
    Message send(Message query) throws IOException;
  }

  static NameServer using(List<InetSocketAddress> addresses) {
    if (addresses.isEmpty()) {
      return new NameServer(null);
    }
    List<Resolver> resolvers = addresses.stream().<Resolver>map(SimpleResolver::new).toList();
    resolvers.forEach(each -> each.setTimeout(EACH_RESOLVER));
    var all = new ExtendedResolver(resolvers);
    all.setRetries(2);
    return new NameServer(all::send);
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
    OPTRecord options = query.getOPT();
    int code;
    try {
      code =
          options != null && options.getVersion() != 0
              ? Rcode.BADVERS
              : resolve(query, reply, names, network);
    } catch (IOException _) {
      code = Rcode.SERVFAIL;
    }
    header.setRcode(code & 0xf);
    int room = PLAIN_DATAGRAM;
    if (options != null) {
      room = Math.clamp(options.getPayloadSize(), PLAIN_DATAGRAM, MOST_BYTES);
      reply.addRecord(new OPTRecord(MOST_BYTES, code >>> 4, 0, dnssec(query)), Section.ADDITIONAL);
    }
    return reply.toWire(stream ? Message.MAXLENGTH : room);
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

  /** Fills the reply in, and returns its code. */
  private int resolve(Message query, Message reply, Names names, int network) throws IOException {
    Record question = query.getQuestion();
    Name name = question.getName();
    int type = question.getType();
    if (question.getDClass() != DClass.IN || !(Type.isRR(type) || type == Type.ANY)) {
      return Rcode.REFUSED;
    }
    InetAddress address = addressIn(name);
    List<Host> hosts =
        address == null
            ? names.called(plain(name), type == Type.AAAA || type == Type.ANY)
            : names.at(address);
    if (hosts.isEmpty()) {
      // The operator's resolvers may know private addresses, but not the tenant's.
      boolean own =
          address == null
              ? name.labels() > 2 && names.hasDomain(plain(new Name(name, 1)))
              : isPrivate(address);
      if (!own) {
        return forward(query, reply);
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
    return hosts.isEmpty() ? Rcode.NXDOMAIN : Rcode.NOERROR;
  }

  private int forward(Message query, Message reply) throws IOException {
    if (upstream == null) {
      return Rcode.REFUSED; // The guest then tries its next server.
    }
    Message asked = Message.newQuery(query.getQuestion());
    copyFlags(query.getHeader(), asked.getHeader(), Flags.CD, Flags.AD);
    asked.addRecord(new OPTRecord(MOST_BYTES, 0, 0, dnssec(query)), Section.ADDITIONAL);
    Message told = upstream.send(asked);
    copyFlags(told.getHeader(), reply.getHeader(), Flags.AD);
    for (int section : List.of(Section.ANSWER, Section.AUTHORITY, Section.ADDITIONAL)) {
      told.getSection(section).stream()
          .filter(record -> Type.isRR(record.getType()))
          .forEach(record -> reply.addRecord(record, section));
    }
    return told.getRcode();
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
