/** The rules of load balancers. */
package dev.tern.pipeline.balancer;
