/** Chassis controllers: universal rule changes in, OpenFlow bundles out. */
package dev.tern.chassis;
