package dev.tern.pipeline;

import java.util.List;
import java.util.stream.Stream;

/** Changes to one tenant on four switches, which bring about every sort of rule. */
public final class EveryFeature {
  public static final List<String> IPV4 =
      List.of(
          """
          [{'op':'put','kind':'external_network','name':'x','cidr':'203.0.113.0/24',
            'switches':['hv-0','hv-3']},
           {'op':'put','kind':'tenant','name':'t'},
           {'op':'put','kind':'network','tenant':'t','name':'n'},
           {'op':'put','kind':'network','tenant':'t','name':'m','mtu':1400},
           {'op':'put','kind':'router','tenant':'t','name':'r','external_network':'x',
            'routes':[{'destination':'172.16.0.0/12','nexthop':'10.0.0.9'}]},
           {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24',
            'router':'r','dns_servers':['192.0.2.53']},
           {'op':'put','kind':'subnet','tenant':'t','name':'u','network':'m','cidr':'10.0.2.0/24',
            'router':'r'},
           {'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[
            {'direction':'egress'},
            {'direction':'ingress','protocol':'icmp','remote_group':'g'},
            {'direction':'ingress','protocol':'sctp'},
            {'direction':'ingress','protocol':'udp','port_min':53,'port_max':53},
            {'direction':'ingress','protocol':'tcp','port_min':80,'port_max':90,
             'remote_cidr':'10.1.0.0/16'}]},
           {'op':'put','kind':'port','tenant':'t','name':'a','subnet':'s','switch':'hv-0',
            'iface_id':'a','security_groups':['g']},
           {'op':'put','kind':'port','tenant':'t','name':'b','subnet':'s','switch':'hv-1',
            'iface_id':'b','filtered':false},
           {'op':'put','kind':'port','tenant':'t','name':'c','subnet':'u','switch':'hv-1',
            'iface_id':'c','security_groups':['g'],
            'allowed_address_pairs':[{'ip':'10.0.2.200'},{'ip':'172.16.0.0/12'}]},
           {'op':'put','kind':'port','tenant':'t','name':'d','subnet':'u','switch':'hv-2',
            'iface_id':'d','security_groups':['g'],
            'allowed_address_pairs':[{'ip':'10.0.2.200','mac':'00:00:5e:00:01:01'}]},
           {'op':'put','kind':'floating_ip','tenant':'t','name':'f','external_network':'x',
            'port':'a'}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'c','migrating_to':'hv-2'}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'c','switch':'hv-2',
            'migrating_to':null}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'c','migrating_to':'hv-3'}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'a','switch':'hv-2'},
           {'op':'patch','kind':'subnet','tenant':'t','name':'s','cidr':'10.0.1.0/24'},
           {'op':'delete','kind':'switch','name':'hv-0','cascade':true}]""",
          """
          [{'op':'patch','kind':'subnet','tenant':'t','name':'u','metadata':true,
            'dns_domain':'shop.internal'},
           {'op':'patch','kind':'port','tenant':'t','name':'c','hostname':'web',
            'instance_id':'vm-1','project_id':'shop'}]""");

  private static final List<String> IPV6 =
      List.of(
          """
          [{'op':'patch','kind':'external_network','name':'x','cidr6':'2001:db8::/64',
            'pool6':'2001:db8:1::/48'},
           {'op':'patch','kind':'subnet','tenant':'t','name':'s','cidr6':'fd00::/64'},
           {'op':'patch','kind':'subnet','tenant':'t','name':'u','cidr6':'2001:db8:1::/64'},
           {'op':'patch','kind':'router','tenant':'t','name':'r',
            'routes':[{'destination':'fd01::/16','nexthop':'2001:db8:1::9'}]},
           {'op':'patch','kind':'port','tenant':'t','name':'d','ip6':'2001:db8:1::9',
            'allowed_address_pairs':[{'ip':'fd01::/16','mac':'00:00:5e:00:02:01'}]},
           {'op':'patch','kind':'security_group','tenant':'t','name':'g','add_rules':[
            {'direction':'egress','family':'ipv6'},
            {'direction':'ingress','family':'ipv6','protocol':'icmp','remote_group':'g'},
            {'direction':'ingress','protocol':'udp','port_min':53,'remote_cidr':'fd00::/96'}]}]""");

  private static final List<String> BALANCERS =
      List.of(
          """
          [{'op':'put','kind':'port','tenant':'t','name':'vip','subnet':'u','security_groups':['g']},
           {'op':'put','kind':'load_balancer','tenant':'t','name':'lb','port':'vip',
            'members':['c','d'],'listeners':[{'protocol':'tcp','port':80,'target_port':81},
             {'protocol':'udp','port':53}]}]""",
          """
          [{'op':'patch','kind':'load_balancer','tenant':'t','name':'lb','members':['d'],
            'health_check':{'path':'/up'}}]""");

  private static final List<String> PROVIDERS =
      List.of(
          """
          [{'op':'put','kind':'external_network','name':'y','cidr':'192.0.2.0/24','vlan':100,
            'cidr6':'2001:db8:2::/64',
            'mtu':1450,'switches':['hv-3']},
           {'op':'put','kind':'network','tenant':'t','name':'lab','external_network':'y'},
           {'op':'put','kind':'subnet','tenant':'t','name':'lab','network':'lab',
            'cidr':'192.0.2.0/24','cidr6':'2001:db8:2::/64'},
           {'op':'put','kind':'port','tenant':'t','name':'e','subnet':'lab','switch':'hv-1',
            'iface_id':'e','security_groups':['g'],'ip':'192.0.2.5',
            'allowed_address_pairs':[{'ip':'192.0.2.9'}],'migrating_to':'hv-2'}]""",
          """
          [{'op':'put','kind':'router','tenant':'t','name':'lab'},
           {'op':'patch','kind':'subnet','tenant':'t','name':'lab','router':'lab'}]""");

  private static final List<String> FLOODS =
      List.of(
          """
          [{'op':'patch','kind':'network','tenant':'t','name':'n','broadcast':true},
           {'op':'patch','kind':'subnet','tenant':'t','name':'s','dhcp':false},
           {'op':'patch','kind':'port','tenant':'t','name':'b','anti_spoofing':false},
           {'op':'patch','kind':'port','tenant':'t','name':'a','migrating_to':'hv-3',
            'allowed_address_pairs':[{'ip':'10.0.1.200'},{'ip':'fd00::200'}]}]""");

  public static final List<String> CHANGES =
      Stream.of(IPV4, IPV6, BALANCERS, PROVIDERS, FLOODS).flatMap(List::stream).toList();

  private EveryFeature() {}
}
