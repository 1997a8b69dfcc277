package dev.tern.agent.services;

import dev.tern.agent.services.NameServer.Host;
import dev.tern.agent.services.NameServer.Names;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives a port that is named after an IPv4 address, as host-10-0-1-5, a second name after its IPv6
 * address, as host-fd00--5. Neutron names ports so.
 */
final class AddressNames {
  private static final Pattern AFTER_IPV4 = Pattern.compile("^host(-\\d{1,3}){4}\\.");
  private static final Pattern AFTER_IPV6 = Pattern.compile("^host-([-0-9a-f]+)\\.");

  private AddressNames() {}

  static List<Host> called(String name, boolean withIpv6, Names names) throws IOException {
    List<Host> hosts = names.called(name, withIpv6);
    Matcher label = AFTER_IPV6.matcher(name);
    if (hosts.isEmpty()
        && label.find()
        && NetUtil.createInetAddressFromIpAddressString(label.group(1).replace('-', ':'))
            instanceof Inet6Address ip) {
      return at(ip, names).stream().filter(host -> host.name().equals(name)).toList();
    }
    return hosts;
  }

  static List<Host> at(InetAddress ip, Names names) throws IOException {
    List<Host> hosts = names.at(ip);
    return ip instanceof Inet6Address ? hosts.stream().map(AddressNames::renamed).toList() : hosts;
  }

  private static Host renamed(Host host) {
    String label = "host-" + NetUtil.toAddressString(host.ip()).replace(':', '-') + ".";
    return new Host(AFTER_IPV4.matcher(host.name()).replaceFirst(label), host.network(), host.ip());
  }
}
