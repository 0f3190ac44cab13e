# Plots the stall distribution of storm.yaml from the file that `ovgate-sim run --samples` writes:
#   gnuplot -e "samples='samples.csv'" bench/stall.gnuplot > stall.png
set terminal pngcairo size 800,440 font ",11"
set title "storm.yaml: stall after resume, all VMs"
set xlabel "Stall, ms"
set ylabel "Share of samples with a longer stall"
set logscale xy
set xrange [0.1:2000]
set yrange [0.0001:1]
set grid
rank(phase) = "< awk -F, '$2 == \"".phase."\" {print $1}' '".samples."' | sort -gr | awk '{v[NR] = $1} END {for (i = 1; i <= NR; i++) print v[i], i / NR}'"
plot rank("customer_rate") with lines linewidth 2 title "200 migrations a minute", \
     rank("tenfold_rate") with lines linewidth 2 title "2,000 migrations a minute"
