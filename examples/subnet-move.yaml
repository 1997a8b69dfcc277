# Renumbers the app tier of three-tier.yaml. The gateway and the ports keep
# their offsets, so app-1 goes from 10.0.2.2 to 10.8.2.2. Each switch goes from
# the old rules to the new ones in one step.
#
#   tern apply -f examples/subnet-move.yaml --dry-run
#   tern apply -f examples/subnet-move.yaml --wait

kind: subnet
tenant: shop
name: app
network: app
router: core
cidr: 10.8.2.0/24
