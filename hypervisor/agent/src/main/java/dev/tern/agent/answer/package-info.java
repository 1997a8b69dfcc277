/** What rules cannot do by themselves: DHCP, ARP on uplinks, and ICMP errors. */
package dev.tern.agent.answer;
